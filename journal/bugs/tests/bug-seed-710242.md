# Seed 710242 failed the simulation's check of waits

**Found by** a run of seeds. On a0ef37ea it reports that a shard "waits for lost data, although only [log-1] were damaged".

**Cause.** The check was wrong. The disk of log-0 hangs just before the shard is created, and that node is killed before it has stored anything. Then log-1 gets a directory from
before the shard. So two restarted replicas are empty. The same disks result if log-0 and log-1 commit entries without log-2 and both lose them, so continuing could lose acknowledged records.
`docs/log.md` promises this wait.

**Fix.** For the wait `EMPTY_MAJORITY` of a new shard, `DataLossFaults.checkWaits` also counts a replica whose disk had no entry of the shard before the damage, and still has none. It reads that from the
simulated disk, not from the system's reports. At least one replica must be damaged, and both kinds together must be a majority. The intact files then return, and the wait must end without a consent.

A review found that this also accepted a replica that merely lags. So it counts only if its process has restarted since the shard's creation, or has had a disk error
(`SimulatedCluster.isIntactFounder`). On 0ac25dfa with that condition, the seed reaches the same wait and passes.

**Rejected.** Extending the existing exception for new shards is one line. But it asks for no cause, and its consent would hide a loss.

**Test.** With only this change, the seed's trace is identical up to the former failure. The shard then recovers when log-1's files return, and all 15,564 records pass the checks.
