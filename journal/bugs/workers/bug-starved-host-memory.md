# starved-host-fails-job, starved-host-eviction-stalls-jobs

**Found** by a tester of [the rule for starved hosts](../../decisions/paying-restarts.md), on four workers of 32 MiB, one of which reported steal. Both are regressions of that rule.

| case | what happened | cause |
|---|---|---|
| two jobs start on three workers, and grow to 92% of all four | the small job became `FAILED`, while the fourth worker stayed empty | only the job that ran out of memory was placed again. The large one kept its three workers, so the second failure counted as final |
| two jobs fill 85% of four workers, and one host becomes starved | the move to three workers ran them out of memory, and rows stalled for 10 to 12 s | the move checked slots, and no memory |

**Fix.** A lack of memory is not final while another job was placed on fewer workers than are usable now. That job restarts too, and both are spread over all workers (`Scheduler.listCopiesToSpread`). Its new placement ends the condition, so it restarts once.
No tasks leave a host while the state exceeds half of the workers' memory limits. That needs no stored fact, so it also holds after a failover.

**Cost.** State that grows on three quarters of the workers still runs out of memory once, and the jobs restart then. With state above half of the memory, a starved host keeps its tasks.

**Tests.** `StarvedHostTest.memoryShortageOfOneJobSpreadsAnotherOverTheOmittedHost` and `tasksStayIfTheStateNeedsTheHostsMemory`. They were written with the fix, and have not run without it.
Both of the tester's reproductions, which failed before, exit with 0 in one run each. In the second no tasks moved; rows still lagged by up to 7.7 s at some time, on an overloaded host, and that was not traced.
