# staggered-boot-restarts-hold: hosts that boot apart prolong a restart's hold (open)

**Found by** a model tester. After a power loss of all log hosts, with boots at 18, 26 and 26 s, results caught up after 68 s. With all boots at 26 s they took 48 s. No record was late.
Two later runs on overloaded cores took 71 and 65 s.

**Cause.** Unknown; the real runs were not traced. The guess was that a later node counts a whole request timeout from its own start (`UnobservedEnd.computeWaitOriginMs`).
But in the simulator, with boots at 18, 26 and 29 s, the silence ends within 52 s.

**Test.** `ProducerFailoverTest.laterBootAddsOnlyHalfARequestTimeout` has that case, and passes. No test shows the bug yet.
