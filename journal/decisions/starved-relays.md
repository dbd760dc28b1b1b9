# Readers and relays on hosts that lose CPU time

## Problem

With [detours](shuffle-detours.md), two of 150 hosts were the last member in 38 to 49% of every phase's tail, in one traced run at 2M events/s. Both were relays. Steal is in cores of the host's two, and the delay is in ms behind the median member.

| worker | role | steal | busy | delay of its slower stage, P50 | P95 |
|---|---|---|---|---|---|
| 32 | reader and first relay | 0.73 | 0.72 | 9 | 53 |
| 26 | second relay | 0.50 | 0.69 | 15 | 43 |
| 115 | none | 0.66 | 0.40 | 2 | 17 |
| 59 | none | 0.38 | 0.36 | 5 | 20 |

Worker 32 also sent its barriers 163 ms after their time at P90, where most readers took 85 to 115, and its whole cell followed it. So steal hurts where the traffic is. No existing rule applied: the delays are far below the 50 ms of an exclusion.

Steal lasts. In five runs over 25 minutes, workers 115 and 59 had over 0.2 cores in four and five, and worker 26 in the last three. But worker 32 had 0.02 three minutes earlier.

## Options

Only the last was built.

| option | judgement |
|---|---|
| exclude such workers | two restarts and a move of state, for key groups that keep up. [Draining 18 of them](../measurements/separate-hosts-0.6.0.md#the-tail) gained nothing |
| change relays between two barriers, without a restart | a second tree of channels, while the first ends with a final barrier. It could react within 2 s, but not move a reader, whose records beyond the watermark are already pushed. The reader was the larger part |
| choose again at every restart | free of stalls, but new readers have cold code, which is [a restart's critical path](restart-critical-path.md). And an idle host shows no steal before the job's first start |
| a probe's round trip as the signal | a relay's own traffic raises it, so the role would keep moving |
| **one planned restart, on the host's steal** | it ranks every host with noticeable steal last, so the next relays are likely to stay healthy |

A restart delays about 1.5 s of rows, so one in 5 minutes is 0.5% of them. That is the price: a run of 90 s that contains the move has a worse P99 than one that keeps its starved relay.

The ranking is stored with the attempt's placement, since a new coordinator may repeat `Prepare`, and all members must form the same cells.

## Results

Two later runs on 150 hosts had one move each, which stalled the job for 0.2 s without load and 0.4 s at 2M events/s.

In one, the three hosts with the most steal (0.40 to 0.47 cores) then had no role, and the twelve readers had at most 0.17. From the last reader's barrier to the last member's windows it took 24, 43 and 78 ms at P50, P90 and P99,
against 50, 81 and 159 in the calm periods of the run above. **That is no measure of this change:** the hosts also had half as much steal in all, and the log's fetches had changed.

| wrong guess | what happened |
|---|---|
| steal shows only under load | that move came 18 s before the load, probably from the compilers' work, and its worker had no steal later |
| a move needs no distance from other restarts | the other came 0.6 s after a killed worker's restart, and so doubled its stall. It now waits 15 s |

Two runs with full state had a move under load. Cells are the median second's P50 and P99 of the card rows, in ms.

| run | the 30 s before | 5 to 35 s after | the move itself |
|---|---|---|---|
| 1 | 166, 241 | 140, 204 | two seconds with a P99 of 445 and 473. It fell into the measured minute, whose P99 was 273 |
| 2 | 184, 289 | 173, 299 | the same, with 437 and 515 |

So one move paid, and one did not; in that run three log nodes were later excluded as slow. Two cases prove little.

With 18 local processes and a `/proc/stat` that reported a ratio of one half to one of them, the move came after 12 s, stalled the rows for 0.8 s on four busy cores, and the recount was exact.

Since then a move [overlaps the running attempt](overlap.md). Its conditions are unchanged.

## Limits

- The gain is inferred from the first table. No pair of runs isolates it, and `StarvedRelayTest` checks only the decisions.
- A host that becomes starved after a move keeps its role for up to 5 minutes.
- Other processes on the host and a CPU quota are no steal, so only the rules for slow workers cover them.
