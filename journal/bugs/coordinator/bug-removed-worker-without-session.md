# removed-worker-without-session: a removed worker returns as active (open)

**Found by** a model, while it fixed [removed-node-returns](bug-removed-node-returns.md).

**How it shows.** A worker is paused, the active coordinator changes, and the worker is removed. After the pause it is `UP` instead of `REMOVED`.

**Cause.** A worker's record has no incarnation. `NodeRegistry` takes it from a session, and the new coordinator has had none.

**Test.** An expected failure in `ShardSupervisionTest.workerThatIsRemovedDuringItsPauseStaysRemoved`, which passes without the failover.
