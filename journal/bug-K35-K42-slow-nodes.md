# K35 and K42: slow coordinators and workers

**Found by** models' measurements [on several hosts](latency-on-hosts.md), and by reading. Neither changes a row. The engine is unchanged for both.

| part | what was tried | state |
|---|---|---|
| K35: nodes that register again keep a slow coordinator slow | 0.4.0 has a backoff, with one run and no control. I paused all simulated coordinators ten times for 0.7, 1.3 or 2.5 s, with 30 ms in between, under 30 workers. No job restarted, and 2 s later commits were 250 ms behind | not reproduced. The simulator does not model CPU time, so that proves nothing about 500 workers. `RecoveryStallTest.coordinatorsThatKeepPausingRestartNoJob` keeps one case, and `tools/known-issues/run K35` slows a real coordinator under 32 workers |
| K42: a very slow worker keeps its tasks for 12 s | a period of 3 s [was built](fewer-heuristics.md#a-workers-own-work), and excluded healthy workers after cold starts. A worker that is slow for 5 s and one that stays slow look the same for 5 s | open; an expected failure in `RecoveryStallTest.pausedDrainedAndSlowWorkersEachCauseOneShortRestart` |
| K42: heavy packet loss looks like a broken link | 20 s with a loss of 2, 10 or 30% on all simulated links restarted nothing, but the simulator does not double its retransmission timeout. Three losses in a row block a real link for 1.4 s, and a simulated link that is blocked for that long costs a host after 1.1 s. Until then a broken link looks the same, so a longer timeout only lengthens its stall | open; `RecoveryStallTest.repeatedPacketLossOnOneLinkExcludesNoHost` is the expected failure |
| K42: backlog reads delay another job | not attempted: pacing them [slows recovery](backlog-reads.md), and choosing a rate needs benchmarks | open; `benchmarks/isolation` measures it |
