# Removing a stage whose fill has failed (partly open)

**The update never ended.** The test for the open part found it: the job began about 100 attempts, and the switch stayed deferred. Each fence restarted the failed fill,
the switch waited for it, and its next failure caused another fence. A failed fill with a removed stage is now not restarted (`SwitchSupervisor.superviseFill`).

**Open (failed-fill-removal).** The stage's partitions end where the fill failed, which differs between them. Every row is right, and adding the stage again
writes the others.

Rows are visible before their commit, so the partitions can only be leveled by computing the missing rows. That needs the memory whose lack stopped the fill.
Running the fill again before the switch is what caused the loop above. Waiting for more memory would leave no remedy for a stage that is too large, and would pin its input for good.

**A second attempt failed.** Log nodes reported each output topic's last position, and the removal ran the fill once more, up to that position only. That ends, but
the position is where memory ran out. On real processes with 128 MiB heaps, 761 to 8,269 of about 650,000 rows were still missing below the last one in four runs,
against 3,553 to 6,352 in three without the change. The one run whose log was read had a second failure of the fill. The change was dropped.

No retry can suffice: one key's window may exceed the memory at a time that other partitions have passed. Only withholding a fill's rows until all partitions have
computed theirs would.

**Test.** `PendingRowsTest.stageThatIsRemovedWhileItsFillHasFailedEndsAtOneWatermark` requires that the update ends. Its last check is an expected failure.

**Specified in 0.6.0** in docs/job-changes.md. The test is now `stageThatIsRemovedWhileItsFillHasFailedGetsItsOtherRowsWhenAddedAgain`, and has no expected failure.

**Open as failed-fill-removal.** In 0.7.0 that test, now `stageThatIsRemovedWhileItsBootstrapHasFailedGetsItsOtherRowsWhenAddedAgain`, has the expected failure again.
