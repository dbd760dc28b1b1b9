# A job failed at a step that needed the next cluster version

**Found by** the promise check with the tests' next release, which was then changed to avoid it.

**Cause.** `JobSteps` treated the refusal like an internal error. No user can be told to finalize first, since no command asks for such a step.

**Fix.** The step waits, with one warning in the coordinator's log, and runs after `cluster finalize-upgrade`. The next release of the tests again needs version 8 to release a former stage.

**Test.** `RollingUpgradeTest`.
