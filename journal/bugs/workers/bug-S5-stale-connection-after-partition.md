# S5: a returning zone stalled its first attempt

**Found** once at full size: 20 s after a partition of 60 s, a stall of 4.5 s ended with "host cannot exchange frames with another host".

**Probable cause.** A partition leaves connections in TCP's backoff for up to a minute after it. Only the member with the lower index replaced a silent connection.
If the other sent its first frame before the new one had arrived, it used the old one for the whole attempt. The logs of that run do not prove it.

**Fix.** Both ends discard a silent connection.

**Test.** `ShuffleTest.neitherEndUsesASilentConnectionForANewAttempt`. A simulated partition of a whole cluster did not hit the race, even with 3% packet loss.
