# One job blocked the drains and the growth of all others

A model tester suspected it from the code, and the coordinator's simulation showed it.

**Cause.** `MovePlanner` waited until every job was steady. A job that retries after a lack of memory, or whose switch waits for a fill, may not be so for hours.

**Fix.** Such a job stays where it is, and the others move. A drain of its own workers still waits for it.

**Test.** `BlockedMovesTest`.
