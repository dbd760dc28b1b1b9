# G9: a continued backfill without `event_time` wrote corrections that were too low

**Found by** a model tester (`replay/append-time-continuation-undercounts`): 18 of 186 rows stayed wrong.

**Cause.** `JobSpec.findCorrectableMs` assumed that nothing is late without an event time. A continuation starts ahead of the clock, so records are late there. The read-back and the changelog's pin omitted their windows.

**Fix.** It counts records as possibly late up to the round that contains the continuation's start.

**Test.** `ContinuationRecountTest`, whose seeds 1 and 5 have no event time and a window of 90 s, which exceeds the other terms of the read-back.
