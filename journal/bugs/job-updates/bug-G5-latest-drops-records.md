# G5, G6: `latest` dropped records that were sent after the submission (fixed)

Found by model testers. On an empty topic, 23 of 100 records had no row and no exception (G5). So had 22 of 50 in a reader whose writer had a larger `max_out_of_orderness` (G6).

**Cause.** The start was the log's clock less `max_out_of_orderness`. A held watermark, or a writer's, is further behind, so later records had effective times before the start. The hold of a fault did the same.

**Fix.** A reader starts at its writer's watermark. Any other job starts again at the held watermark if its sources find such a record (`LatestStart`). [The decision](../../decisions/watermark-resets.md#latest) has the alternatives.

**Test.** `LatestStartTest`: a cold start, a paused and a restarted log, a running and a suspended writer, and a cluster before its finalization.
