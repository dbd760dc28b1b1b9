# A stage that was added and removed during another stage's fill got no rows

The fix of [a removal during the read-back](bug-removal-during-read-back.md) left it open, as queued-stage-removal.

**Cause.** A job had one fill at a time, and the switch waited only for that one. A stage that was added during a deferred switch was in neither
definition after its removal.

**Fix.** A job has a list of fills. When a fence is confirmed, the removed stages that owe rows and are in no fill get a new one. A stage that was added
during the pending switch joins the previous definition at its removal (`JobSwitches.retainInterimStages`). The job's own tasks do not learn of it:
a position counts the rows of one time, so a replay must not add exception rows.

**Rejected.** Replacing the running fill, whose input may be deleted. Running the fills in turn: the first may never catch up.

**Cost.** The additional fill has its own copy of the ids until the switch, and the update takes effect only after its read-back.

**Tests.** `PendingRowsTest.stageThatIsRemovedWhileItWaitsForAnotherFillWritesItsRowsUpToTheSwitch`, `RandomUpdatesTest`.

**Superseded in 0.6.0.** No switch waits for a bootstrap any more: the stage stays in the definition as a [former stage](../../decisions/stage-definitions.md). The tests remain.
