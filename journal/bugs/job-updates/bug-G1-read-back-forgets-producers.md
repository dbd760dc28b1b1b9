# G1, G2, G3: a read-back forgot that a producer was steady (fixed)

Found by model testers, without a fault. A producer sent every 10 ms, then a batch every 100 ms for longer than the read-back, and then paused.

| id | how it showed |
|---|---|
| G1 | a stage with a changed `where` never counted 115 to 178 events |
| G2 | a rebuild emitted 43 ids twice |
| G3 | a job with `start_from`, and a stage that was added again, differed in 270 of 1,700 rows |

**Cause.** Such batches neither earned nor cost credit, so steadiness outlasted any read-back. The running job held its watermark for the pause, and the second reader did not. A successor reads back in the same way.

**Fix.** [Reset points](../../decisions/watermark-resets.md), and a check that a reader has passed one. That entry also has what failed, and what holds for input of 0.6.0.

**Tests.** `ReadBackPropertyTest` (99 of 900 readers differ with the former rules), `ReadBackTest` (an added stage, `start_from` and a successor; also before the finalization, and with deleted input).
