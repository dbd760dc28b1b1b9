# Fewer rules for slow nodes and stalls

## Problem

Nine classes of 929 lines, with 42 named constants, decided on exclusions. They had three delay signals, three kinds of vote and five timers.
Four classes of 538 lines, with 19 constants, remain. Two of those constants are rows of three numbers, as three of the 42 were rows of four. About 70 lines in the sessions collect the delay, against 30 before.

The goal was one detector, and two remain. A slow input leader delays the watermark and no member, so only a probe shows it. A broken link delays no probe, so only the members' waits show it.

## Removed

| rule | replacement | result |
|---|---|---|
| separate round-trip and write signals, and each follower's delay | one delay: the round trip plus the node's own work | a disk whose oldest write stays 25 ms old now loses its leaders; before, 50 ms |
| the saturated-worker detector: 40 samples, votes, busy ratios, a planned move | a barrier's time in operators is the worker's own work | a restart after 2 s of evidence, instead of a planned move after 10 to 20 s |
| a slow worker counts only while commits take 200 ms, and not in an attempt's first 5 s | a limit of 100 ms instead of 40 | no test changed |
| a backlog is inferred from the watermark's lag and speed | members already report their unread records | no test changed |
| a record of broken connections across attempts | such an error counts against the host | one worker whose connections break twice now costs its host |
| exclusions of 10, 20 or 40 s, by cause | 30 s | no test changed |
| timeouts of 2.5, 20 and 60 s for log waits, outliers and restores | the two stall timeouts, 3 and 15 s | no test changed |
| a longer timeout for a second broken link | none | no test changed |

**Wrong guess:** a member's `stalledMs` would be its own work. Every operator slice resets it, so a saturated member reports 0. The barrier's trace has the time.

## Kept

Each rule was disabled by itself. "Production" is `RecoveryStallTest`, which simulates the real nodes; the other tests use fake workers and log nodes.

| disabled | result |
|---|---|
| slow workers | production: a worker that is stopped for 250 of every 280 ms keeps its tasks |
| slow log nodes | 8 tests fail. In production a disk of 80 to 160 ms still loses its leaders |
| broken links | production: no recovery within 5 s, against a stall of 1,193 ms |
| waits for a log node | a worker that cannot reach a leader blocks the job |
| operator time | a worker with barriers of 400 ms keeps its tasks |
| operator time only while no worker is excluded | skewed input excludes its next owner too |
| the other workers of a slow host | 4 restarts instead of 1. With half of the limit but the whole period, as in 0.2.0, it was 3 |
| the quorum wait's condition | a leader is blamed for its followers |
| the backlog's limit | leaders move during a drain |
| at most a quarter | a hot shard excludes each leader in turn |
| lagging | leaders and tasks return to a node that is still slow |
| growing timeouts | a restart on overloaded hosts |
| errors count against the host | the host's workers are excluded one restart at a time |
| a link's wait must last 500 ms; the median's limit; the warm-up | no test failed. Each has a test now, but that only states the rule: the simulator has no compiler and no shared CPU |

The production stalls are now 315 ms for a killed host, 754 for a partitioned one, 1,193 for a broken link, 737 for a paused worker and 148 for a slow one. None of this was run on several hosts.

## Moves after a failure

A lost worker caused a move for balance after 15 s, and another when it returned. Balancing now waits 2.5 to 5 minutes for it, so a failure is followed by one move.
The survivors are uneven for that long.

## Both kinds of standby copy stay

Not measured again, since positions changed neither kind. In [standby-state.md](standby-state.md), stored copies alone stall a group of 4 for 3.6 s instead of 0.6, and indexed copies
alone take over ten times the CPU and twice the memory of stored ones.

## A worker's own work

A barrier's time in operators began at its arrival. So it included the waits for the log, for shuffle credit and for a restore, and grew with the input of merged barriers. On 150 workers, one to three
healthy ones were excluded 4 to 5 s after a cold start, in two of three runs. Each exclusion costs two restarts.

| before | now |
|---|---|
| the time from a barrier's arrival to the end of its pass | the time that the loop spent in one pass, whose input is bounded |
| operator time counts only while no worker is excluded | removed: skew makes passes more frequent, not longer. At most a quarter of the workers is excluded in any case |
| 100 ms for 3 s | the log nodes' rule: 50 ms for 12 s, or twice the delay for half the period, down to 3 s |
| a second set of limits for the other workers of a slow host | those that lag, by the test that also prolongs an exclusion |

**Wrong guess:** 100 ms for 12 s. A worker that is stopped for 250 of every 280 ms delays only about half of its probes that long, and was never excluded. The short period had caught it by chance.

The price is that such a worker now keeps its tasks for about 12 s. In one run on real processes each second's P99 reached 0.6 to 1.1 s meanwhile.
