# Workers with different memory limits stalled the shuffle

**Found** by reading, while looking for [what limits a drain](../../decisions/drain-rate.md). 0.6.0 has the same code.

**Cause.** Each member derives the credit window from its own data loop's memory limit, up to 1 GiB. A receiver returned credit once it had consumed half of *its* window.
A sender with less than half of that used up its window first, and then both waited for ever. Barriers count too, so it needed no backlog. Every simulated cluster has equal workers.

**Fix.** The sender flags the frame with which it has used half of its own window, and the receiver answers that flag too. Release 0.6.0 ignores it, so a receiver of that release still has the bug.

| option | why not |
|---|---|
| the smallest limit in the deployment | a new field, so no fix before the finalization; and one small worker would slow all channels |
| return credit after a timeout | a message for each idle channel, and a small sender gets one window for each timeout |

**Test.** `ShuffleTest.membersMayHaveVeryDifferentMemoryLimits` fails without the fix.
