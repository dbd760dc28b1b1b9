# continuation-update-does-not-return: an update waited for the end of a continued backfill's rows

**Found by** a model tester: after one lookup, a change of `where` had not returned after 40 s.

**Cause.** While the former attempt could still answer lookups, the switch was deferred by 5 s of event time. The watermark was an hour ahead of the clock, and so reached that only an hour later.
G44's fix made the command return, but the update still waited.

**Fix.** A job whose watermark is ahead of the clock waits until the former attempt has ended, which takes at most 5 s after its restart or its failure. The clock then bounds its answers, and the switch is not deferred.

**Test.** `ContinuationRecountTest.updateDuringTheWaitSwitchesAtTheEndOfTheRows`.
