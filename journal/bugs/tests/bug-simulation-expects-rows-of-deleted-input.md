# The simulation expected rows of an added stage whose input was deleted

Seed 1001275 failed in a run of random seeds: the added stage had 27 of 43 rows. It lacked the four windows that end from 6.0 to 6.75 s,
and had every row from 7.0 s on.

**Cause.** The check was wrong. Retention had deleted the input up to 2.894 s before the update at 4.931 s, so the fill could not rebuild the ids
and the watermark. As documented, the stage started empty, at 6.4 s, and a `Coverage` line said so. `OutputCheck` assumed that a stage starts when
a status first lists it, at 5.2 s. But the decision needs the fill's first commit, which a disconnected worker delayed by 1.4 s.
The two copies and the second switch were suspected, and lost nothing.

**Fix.** In a scenario with short input retention, rows are due from the `window_end` that `Coverage` announces, if that is at most 1 s after the
announcement. A gap, a repeat or a wrong count still fails, and so does any late start with long retention.

A model tester's review found that a stage that never starts would then pass, since its announcement follows the watermark. So announcements count only for 2 s after the first. The check does not verify that the input was deleted.

**Test.** `ClusterSimulationTest.startsAnAddedStageAtTheAnnouncedWindow`.

**Not changed.** `Coverage` does not round its `window_end` up to the slide: it named 6.9 s. Until the fill's first commit, it announced rows from 4.701 s on.
