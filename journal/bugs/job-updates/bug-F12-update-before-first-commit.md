# F12: an update before a job's first commit halted every coordinator, at every later start too

Found by model testers. `job update` replaced the only stage of a job that had not committed. Each active coordinator then halted with a `NullPointerException`.

**Cause.** `JobDefinitions.redefineJob` deleted the old changelog before it added the new one. That was the last topic of the changelog shards, so they were deleted too.
Nothing checked a command before it was committed, and any exception on the event loop halts the process. F13, F14 and F30 share these two causes.

**Fix.**

- The new changelogs come first.
- `MetadataStore` encodes each command, replays it on a copy, and refuses it if it adds a violation of `MetadataInvariants`. Commands that only record progress are only encoded.
  The check is not in `Change.applyTo`, since committed logs must replay as before. It skips the end of a rollback, which adopts metadata that was once committed.
- `JobSteps` fails the one job whose step throws. An exception in a request is that request's answer (`RequestFailures`).
- Each term begins with `MetadataRepair`, which fails a job that 0.4.0 left with a missing topic or shard. `job cancel` works on it, and `job resume` and `job update` are refused.

**Tests.** `CommandValidationTest.updateReplacesTheOnlyStageBeforeTheFirstCommit`, `RandomCommandsTest`, and `DamagedMetadataTest` with directories that 0.4.0 wrote.

**Cost.** One more copy of the metadata's maps for each command other than an epoch, a watermark, a shard position or a consumer group's commit. A job that 0.4.0 damaged must be submitted again.
