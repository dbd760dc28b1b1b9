# F28: `node abandon` was refused without end during a repair

**Found by** the simulation (K22; seeds 132641, 202580 and 205863 at 74d4d0f8), and then by a model tester on real processes.

**How it showed.** One log node was lost, and a survivor restarted with a damaged entry that only the lost node had. Each `node abandon` ended with
"has not reported the end of shard 1", and every shard stayed down.

**Cause.** A cycle. The command needs the survivor's end offsets, to move the jobs that have read beyond them. The survivor has no end until its
`TailRepair` gives up, and that waits for every voter that is not abandoned.

**Fix.** The command first commits the abandonment alone, for the shards with a replica that has not loaded. It answers `UNAVAILABLE`, the client repeats it with the
same request id, and the repetition accepts the loss. The first step also restarts the jobs that read those shards: the shard may elect by itself if
it has reached the recorded position, and a worker may have read further. A replica with a failed disk no longer blocks the command for other shards.

**Rejected.** The repairing replica could report the end that it would have after giving up. It has none if the damaged entry starts its tail. Two commands,
as the finding proposed, would ask the operator for the same consent twice.

A recovering leader used to report no wait in its first 500 ms. The repetition could fall into that time and accept nothing, so it now reports the wait at once.

**Test.** `ShardLossTest.abandonsNodeForWhichADamagedReplicaWaits`, with each node as the damaged one.
