# A removed node returned as active

**Found by** a model tester, by reading `NodeRegistry.removeDeadNodes`. It was not shown on real processes.

**Cause.** The record of a removed node was deleted once it had no session. A process that was only paused or cut off then registered as a new node, and got tasks or replicas although it had been reported as safe to stop.

**Fix.** From cluster version 8 on, the metadata keeps the incarnations of the last 1,000 removed processes. A new process under the same id still joins, as after scaling down and up.
Keeping the record instead was rejected: a dead log node in the topology counts against the clock's majority.

A worker that has had no session with the coordinator that removes it needed [another fix](bug-removed-worker-without-session.md).

**Test.** `ShardSupervisionTest.removedProcessStaysRemovedAfterAPauseButANewOneIsActive`.
