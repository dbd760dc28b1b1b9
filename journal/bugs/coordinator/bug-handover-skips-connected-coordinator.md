# Leadership transfers skipped one coordinator

- **Found by** a model tester, on a real cluster.
- **Symptom:** with coordinator-1 and coordinator-2 cut off from the workers, results stopped for the whole cut. All 12 transfers were between those two.
- **Cause:** `VoterMaintenance` chose the peer with the latest status request. Peers are polled in the order of their ids, so that was the highest id. The tests' fake log rotates, and hid it.
- **Fix:** the successor is the next healthy peer in the cyclic order of node ids.
- **Cost:** a peer that has just fallen silent may be chosen until its status request times out, within about 2 s. Before, the next poll excluded it.
- **Test:** `RatisMetadataLogTest.leadershipTransfersReachEveryReplica`. Without the fix, nine transfers reach two replicas.
