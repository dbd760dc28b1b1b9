# K35 and K42: slow coordinators and workers

**Found by** models' measurements [on several hosts](../../measurements/latency-on-hosts.md), and by reading. Neither changes a row.

| part | what was tried | state |
|---|---|---|
| K35: nodes that register again keep a slow coordinator slow | 0.4.0 has a backoff, with one run and no control. I paused all simulated coordinators ten times for 0.7, 1.3 or 2.5 s, with 30 ms in between, under 30 workers. No job restarted, and 2 s later commits were 250 ms behind | fixed: nodes [keep their connection](../../decisions/saturation-and-failure.md) to a slow coordinator; `CoordinatorClientTest`. The loop itself was never reproduced on one host |
| K42: a very slow worker keeps its tasks for 12 s | a period of 3 s [was built](../../decisions/fewer-heuristics.md#a-workers-own-work), and excluded healthy workers after cold starts. A worker that is slow for 5 s and one that stays slow look the same for 5 s | [fixed](../../decisions/tail-latency.md#a-slow-worker): it loses them within 2 s, in `RecoveryStallTest.pausedDrainedAndSlowWorkersEachCauseOneShortRestart` |
| K42: heavy packet loss looks like a broken link | 20 s with a loss of 2, 10 or 30% on all simulated links restarted nothing, but the simulator does not double its retransmission timeout. Three losses in a row block a real link for 1.4 s, and a simulated link that is blocked for that long costs a host after 1.1 s. Until then a broken link looks the same, so a longer timeout only lengthens its stall | fixed: [new handshakes](../../decisions/saturation-and-failure.md) tell the two apart; `RecoveryStallTest.repeatedPacketLossOnOneLinkExcludesNoHost`, `benchmarks/packet-loss` |
| K42: backlog reads delay another job | smaller reads and epochs, below. A rate limit would [slow recovery](../../decisions/backlog-reads.md), and was not built | open; `benchmarks/isolation` measures it |

## K42 on real processes

All runs had three cores of a shared host. No variant was kept.

**Packet loss.** `benchmarks/packet-loss` drops packets between four workers for 30 s. One run at 10% restarted nothing. At 20%, healthy hosts were excluded.
A longer timeout would break the stall limit of a broken link, so we tried faster retransmission instead:

| socket option | restarts in two runs at 20% |
|---|---|
| none | 2, 1 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 4, 0 |
| `TCP_RTO_MIN_US` of 50 ms | 0, 2 |

**Backlog reads.** `benchmarks/isolation --rate 10000 --backlog-rate 200000 --backlog-seconds 15 --solo-seconds 4`, with one log node, in three alternating runs. All were exact.
The attempt limits each member's epoch to 512 KiB instead of 4 MiB, and so its fetch to 256 KiB.

| variant | live job alone: median of each second's P99, ms | the same beside the drain | P99 beside the drain | events/s drained alone |
|---|---|---|---|---|
| unchanged | 248, 377, 203 | 350, 338, 293 | 712, 563, 389 | 552K, 515K, 550K |
| 512 KiB | 293, 625, 218 | 300, 354, 314 | 401, 408, 379 | 400K, 508K, 743K |

The worst seconds were better in two of three pairs, but the typical second was not, and the job alone varied by more than the difference. That does not justify eight times as many epochs in a recovery. A quiet host might show a gain.
