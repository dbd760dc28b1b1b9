# Resizing a stage during its fill stopped the job's commits

A model tester saw it during an input backlog, and named the cause. In the simulation the job began 20,000 attempts in 30 s and committed nothing.

**Cause.** `SwitchSupervisor` deferred a switch if the fill was 2 s behind the fence's end watermark, and fenced the job again once the fill was within 1 s
of the job's commit. With rows far ahead of the commit, both held, and no attempt ran long enough to change that.

**Fix.** Both decisions compare the fill with the commit, which cannot change between a fence and its confirmation.

**Test.** `PendingRowsTest.resizeDuringAFillCompletesIfRowsAreFarAheadOfTheCommit`.

**Superseded in 0.6.0.** No switch waits for a bootstrap any more: the stage stays in the definition as a [former stage](../../decisions/stage-definitions.md). The tests remain.
