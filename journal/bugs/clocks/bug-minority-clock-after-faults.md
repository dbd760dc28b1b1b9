# A minority's wrong clock deleted every record once other nodes were down

**Found by** a model tester. Two of five log nodes started 2 days ahead, and were outvoted. When two correct nodes were killed, 10,000 of 10,000 records were deleted.

**Cause.** The fixes of F3 and F4 covered only the start. Afterwards the median was taken of whichever nodes still answered. And a node that had confirmed
the log's clock by itself, instead of taking it from a peer, kept voting for its own wrong time.

**Fix.** Every node aligns its steady clock once the log's clock is final, so its error is a step like any other. And the previous median votes for each required node that
is silent, which covers a clock that has drifted. That replaces the two special cases for a tie and for no peer.

**Rejected.** A vote for each node of the topology: dead nodes stay in it, so the clock could never follow a real step again. Aligning on every tick: it would undo a node's adoption of a step
before the others have followed.

**Tests.** `ClockStepTest.minorityThatStartedWithAWrongClockChangesNothingAfterOtherNodesAreLost` and `minorityThatHasDriftedChangesNothingWhileTheOthersAreSilent`.
