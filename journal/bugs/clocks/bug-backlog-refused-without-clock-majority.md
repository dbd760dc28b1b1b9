# After a restart with half of the log nodes dead, a backlog was refused without end

**Found by** a model tester who attacked [the second fix of F3](bug-F3-minority-clock-at-start.md#nodes-without-replicas-are-down). All clocks were right, and nothing was acknowledged for 75 s.

**Cause.** I had assumed that a batch with a current timestamp would arrive and confirm the clock. After an outage, each queue begins with an old batch, which was refused and blocked the rest.

**Fix.** The coordinator's clock confirms the time of most nodes that answer, under the same conditions as a producer's timestamp. It still permits no deletion, and does not choose between nodes without a majority ([F4](bug-F4-one-host-clock.md)).

**Rejected.** Accepting any old timestamp: correct producers look the same to nodes that are two days ahead. Advancing the shard's clock only to the batch's timestamp: holds and retention would count the outage.

**Tests.** `ClockStepTest.backlogIsAcceptedWhileHalfOfTheNodesAreDown` and `coordinatorThatSharesAMinoritysWrongClockLetsItDeleteNothing`.
