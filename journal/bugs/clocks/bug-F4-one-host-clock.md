# F4: one host's wrong clock deleted every record after `node abandon`

**Found by** a model tester.

**Cause.** Two log nodes disagreed, and the coordinator's clock decided, although it ran on the same host as the wrong one.

**Fix.** The coordinator no longer votes. If every required node has answered and none has a majority ([F3](bug-F3-minority-clock-at-start.md)), the earliest clock counts. It deletes nothing early, and leaves no append time in the future.
If that clock is the wrong one, correct records would be `future`. So producers that are over 30 s ahead of an unconfirmed clock are refused retriably.

**Tests.** `ClockStepTest.earlierClockCountsWhileNoMajorityAgrees` and `producersWaitWhileTheEarlierClockIsWrong`.
