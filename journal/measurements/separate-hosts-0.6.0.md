# The main job on 150 separate hosts

## Questions

One host of 32 cores delivers 2M events/s on 150 workers only with its log in memory, and then at a P99 of about 1 s, since three log loops wait for a core. Its disk sustains half that rate.
So it cannot answer these:

1. With a core for every member and 21 log nodes, is P99 under 250 ms? If not, which step has the tail? Few members now read all input, and barriers are 20 ms apart. Neither has met a real network.
2. How long do the faults take with full state, 600M ids? On one host, the compilers of all restoring workers share the cores, and memory limits the state.

The smallest cluster for that has the brief's 150 worker hosts. The log needs 21, because each disk holds about 25 GB, and a recount needs the whole run.

## Method

Commit `661d210f`, the unchanged job and the standard load. The hosts are unselected VMs on shared servers: 150 workers of 2 cores with 5 slots and 3 GiB of touched heap, 21 log nodes of 8 cores, three coordinators,
four load hosts and three latency hosts, in three zones. Clocks agreed to about 1 ms. Traffic runs through user-space tunnels, with BBR and an idle round trip of 2 ms. Workers and log nodes were traced with Flight Recorder.
Release 0.5.0 was not run beside it.

## Latency: missed

| run | seconds | P50 | P99 | median second's P99 | floor P99 |
|---|---|---|---|---|---|
| 1, state still growing | 30 to 90 | 153 to 195, by topic | **452 to 565** | 205 to 270 | 117 |
| 2 | 30 to 120 | 190 to 197 | | 305 to 349 | |
| 2, after 18 workers were drained | 140 to 300 | 185 | | 276 to 289 | |

The host that timed the card rows of run 1 lost 3.4 of its 8 cores, and was replaced. Run 2 has no P99 of its own, since its percentiles include the faults.
The workers took 15 to 16 cores, and the log 20, of which its threads for writes and syncs had 8 to 9. The hosts' kernels and tunnels took 1.5 times as much again.

| mean of run 1's paths, ms | disorder | barrier | hold | input | first shuffle | second shuffle | operators | append | total |
|---|---|---|---|---|---|---|---|---|---|
| middle fifth | 50 | 8 | 16 | 47 | 11 | 12 | 4 | 32 | 180 |
| slowest 1% | 50 | 5 | 12 | 82 | 86 | 233 | 6 | 46 | 520 |

The readers and the operators are no bottleneck. The median is two commits, each of the slowest among 21 nodes.

### The tail

| guess | test | result |
|---|---|---|
| a few workers on hosts that lose their cores | the 18 with the most steal in run 1 were drained in run 2 | other hosts had as much steal by then, and the tail stayed. So excluding workers sooner would not help |
| those hosts stop for 300 ms | a thread on each idle worker host slept for 2 ms, for 40 s | no gap reached 50 ms |
| lost packets | the kernels' counters | nearly every retransmission was acknowledged as a duplicate |
| BBR's pacing | 10M echoed messages on 600 connections, half of them Reno, without the job | the same delays for both, 157 ms at most. The job itself was not run with another algorithm |
| a pause of the worker, or a lost wake-up | each member's steps around the slowest barriers | about ten times in 70 s, **one connection delivered nothing for 330 to 390 ms**, often while the member went on with its other connections. No safepoint overlapped |
| the network holds sent packets | `ss -ti` on every host, eight times a second, in a third run | in all 440 samples of a stuck connection, the kernel had sent data and had no acknowledgement for over 150 ms; in 130, for over 250 ms. None had unread data |

So the tail arises below TCP, in the tunnels or their hosts, and only under the job's traffic. Every row waits for each of about 1,500 connections, so one such delay every 7 s is 4% of the rows. A single copy of the job
cannot have a P99 of 250 ms on this network (**wrong**: see [where the time goes](where-the-time-goes.md#after-the-changes)). Two copies of release 0.3.0 had 234 to 245 ms on one like it. The third run's own latency was worse (1,002 ms), with the sampling, a late submission and a slow load host.

## Faults with full state

One each, in run 2, on the 132 workers that were left. State was 595M ids and 33 GiB with standbys. Figures are in s, at the consumer of the card rows.

| fault | stall | rows back at their usual latency | target |
|---|---|---|---|
| a worker killed | **0.66** | 2 | 0.5; 3 |
| a worker paused | **1.35** | 2 | 1; 3 |
| all workers paused for 15 s, which leaves 30M events | 3.3 after the pause | **15** after the pause; the job itself took 8.7. No node was excluded | 10 |
| all workers killed; their start took 10.5 s | 4 after they had registered | **22** after that; the job itself took 17.7 | 5; 20 |
| a zone killed, with a third of each role | 1.6 | 2, but P99 stayed at 350 to 650 ms for the remaining 18 s | 3; 15 |

The contract's catch-up ends at the last row above 250 ms, which on these hosts is the next fault. In both drains no row came for 2 to 5 s, because a reader decoded its whole lead before its own passes; that has since been changed.
Two log nodes on hosts that lost 2.4 cores were excluded as slow before the faults. The consumer of the merchant rows, whose host also read the whole input for the floor, fell 20 s behind from second 311 on; the cause is unknown.

All 880M sends were acknowledged, and **no record was late**. Of the recount's 21 shares, 20 were exact: all unique and card rows, and three quarters of the merchant rows. The last ran out of its 24 GiB of heap, with no violation until then.
The recount took 16 minutes on the log hosts. The comparison of the acknowledged offsets reads the input a second time, and was stopped; the job's count of records equals the load's.

A load's report was 29 MB even compressed, and its send record larger, since 0.06% of the events were handed over late. Plan for copying them.
