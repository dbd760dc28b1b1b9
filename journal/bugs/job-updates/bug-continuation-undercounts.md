# A continued backfill undercounted, and emitted a copy twice

**Found by** a model tester who attacked the fix of F41. An id recurred after the retention, within the last window of a backfill whose rows `having` had filtered.

**Cause.** That fix estimated the backfill's last event from the end of its rows, and lengthened the retention from there. Without rows the estimate was one window too early, so the
rebuild deduplicated the backfill's own input differently.

**Fix.** The longer retention begins at the backfill's submission, and nothing is estimated.

**Limit.** Events of the backfill that are dated after its submission still replay with the longer retention.

**Test.** `UpdatedSettingsTest.continuedBackfillKeepsBothCountsOfAnIdThatRecurredAfterItsRetention`.
