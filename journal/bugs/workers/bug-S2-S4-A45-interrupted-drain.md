# S2, S4, A45: exclusions and balancing moves interrupted a drain

**Found** in one run at full size. Two exclusions for slowness and a balancing move restarted a job that was catching up.

**Cause.** A drain saturates every node, and the slowest looked faulty. Balancing waited only 15 s after the last restart.

**Fix.** [A shrinking backlog defers both](../../decisions/drains.md).

**Test.** `DrainTest`.
