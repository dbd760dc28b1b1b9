# Placement after a failure

**Problem.** The stall after a crash is the time that the slowest member needs to restore. With 150 members and 600 key groups, a lost member
has 12 key groups in its three keyed stages.

| option | key groups restored by the busiest member | cost |
|---|---|---|
| recompute contiguous ranges | several, and most members restore something | moves state between survivors |
| give everything to a spare worker | 12, on a JVM that has compiled nothing | none later |
| scatter, then even out with a planned move (chosen) | at most 1 per stage; the test requires at least 10 receivers | some members carry 5 key groups instead of 4 until a second, preloaded restart |

Lost key groups now go to their standbys, which are scattered in the same way; see [recovery](recovery.md).

These are counts, not timings. If over a third of a stage is lost, scattering would leave survivors with half again their memory while every member
restores anyway, so the assignment is balanced at once.

A planned move is due whenever the balanced placement differs from the current one. So balancing must be idempotent, or a healthy job would restart
for ever; a property test checks that for random slot counts and data loops. For the same reason a worker's load counts only the job's own tasks, and
other jobs only break ties. With total load, submitting one job could move another.

A waiting job keeps its last placement, and its workers keep their state. When workers return one by one, the job waits until all slots are back, or
until none has joined for a second. Starting at the minimum would move half of the state and then move it back.

**What failed.** When two workers died a millisecond apart, the first restart was committed with the second victim in it, and was replaced without
being deployed. The survivors then held an attempt that was no longer current, and were told to free it, so the next attempt would have restored
everything. The simulation test for shrinking found it. A worker now keeps an old attempt as long as the job's current group includes it.
