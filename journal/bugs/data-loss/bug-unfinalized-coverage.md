# unfinalized-coverage: a successor says that its rows may differ, with all input retained (open)

**Found by** `RandomRangesTest`: seeds 100690 and 100735, of the 831 from 100000 on. Both have repeated losses before the finalization.

**Cause,** from the line's text and not traced: before cluster version 8 the watermark has no reset points, so a job that began amid its input cannot show that another reading agrees. Whether any row differs is unknown, since the test stops at that line.

**Test.** Both seeds are expected failures.
