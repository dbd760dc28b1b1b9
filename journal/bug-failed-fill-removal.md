# Removing a stage whose fill has failed (partly open)

**The update never ended.** The test for the open part found it: the job began about 100 attempts, and the switch stayed deferred. Each fence restarted the failed fill,
the switch waited for it, and its next failure caused another fence. A failed fill with a removed stage is now not restarted (`SwitchSupervisor.superviseFill`).

**Open (failed-fill-removal).** The stage's partitions end where the fill failed, which differs between them. Every row is right, and adding the stage again
writes the others.

Rows are visible before their commit, so the partitions can only be leveled by computing the missing rows. That needs the memory whose lack stopped the fill.
Running the fill again before the switch is what caused the loop above. Waiting for more memory would leave no remedy for a stage that is too large, and would pin its input for good.

**Test.** `PendingRowsTest.stageThatIsRemovedWhileItsFillHasFailedEndsAtOneWatermark` requires that the update ends. Its last check is an expected failure.
