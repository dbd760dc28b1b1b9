# A drain left leadership with a coordinator that no log node reached

**Found by** a model tester of [F79](../log/bug-F79-leader-without-log-nodes.md): offset commits stalled for 59 s.

**Cause.** Each coordinator transfers once a minute, so that one of them acts when the nodes really are gone. That also applied when the nodes were known to reach the others.

**Fix.** In that case the limit is a backoff from 2 s to 60 s. Without any, leadership would move every few seconds for as long as no coordinator reaches enough nodes.

**Test.** `CoordinatorFailoverTest.drainsDoNotLeaveLeadershipWithACoordinatorThatNoLogNodeReaches`.
