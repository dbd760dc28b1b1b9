# removed-worker-without-session: a removed worker returned as active

**Found by** a model, while it fixed [removed-node-returns](bug-removed-node-returns.md).

**How it showed.** A worker is paused, the active coordinator changes, and the worker is removed. After the pause it was `UP` instead of `REMOVED`.

**Cause.** A worker's record had no incarnation. `NodeRegistry` took it from a session, and the new coordinator had had none.

**Fix.** From cluster version 8 on, `WorkerRecord` has the incarnation. It is stored at a registration, and within a second of the finalization for the workers that have registered before.

**Cost.** One metadata commit for each restart of a worker.

**Tests.** `ShardSupervisionTest.workerThatIsRemovedDuringItsPauseStaysRemoved` and `UpgradeFinalizationTest.workerFromBeforeTheFinalizationStaysRemovedAfterAPause`.
