# Seed 710242 fails the simulation's check of waits

On 2989bbef it reports that a shard "waits for lost data, although only [log-1] were damaged".

The trace shows two faults. The disk of log-0 hangs just before the shard is created, and that node is killed before it has stored anything. Then log-1 gets a directory from
before the shard. The third replica cannot tell that from two lost disks, so it waits for a consent. The run ends there, and shows no loss.

`DataLossFaults.checkWaits` allows this wait for a new shard, but not if `damageLogNodes` has recorded that shard. The check is probably too strict. It is unchanged.
