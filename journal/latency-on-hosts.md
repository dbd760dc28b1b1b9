# Where the latency goes on several hosts

The main job at 2M events/s, with 18 log hosts, on shared VMs whose network runs through tunnels. The round trip was 2 ms when idle and about 11 ms under load. Latency is in ms.

## Single changes

150 workers on 14 hosts. The variants alternated every 4 s within one run of 140 s. Cells are the P50 and the mean of each second's P99, for the card rows.

| variant | P50 | P99 | outcome |
|---|---|---|---|
| rows visible once durable, long polls, no limit on epochs | 154 | 203 | the base |
| changelog ranges sent every 50 ms | 145 | 190 | built |
| that, and a fetch at every commit of the log | 144 | 184 | not built: within the noise, for more requests |
| both, and a flush interval of at most 3 ms | 153 | 200 | rejected |
| both, and an immediate flush of rows | 152 | 205 | rejected |
| both, and a barrier every 10 ms instead of 20 | 149 | 191 | rejected |

More flushes and more messages cost more than they gain, since a log host's kernel and tunnels use as much CPU as its node.

## Tracing the shuffle

150 hosts of 2 cores. In an instrumented build, each barrier frame carried its send time and the path of the last barrier that its sender had waited for. Cells are means at one member, from the watermark to the barrier's arrival.

| group, round | barriers | total | until the last member sent it | to the relay | between relays | from the relay |
|---|---|---|---|---|---|---|
| 150, first | middle fifth | 91 | 85 | 3 | 2 | 1 |
| | slowest 1% | 169 | 146 | 18 | 3 | 2 |
| 150, second | middle fifth | 105 | 97 | 4 | 2 | 2 |
| | slowest 1% | 218 | 192 | 20 | 3 | 2 |
| one copy of 75, first | slowest 1% | 168 | 161 | 3 | 2 | 2 |
| second | slowest 1% | 186 | 172 | 6 | 6 | 2 |

No frame waited for credit. The tail is the slowest input shard, which a step's latency in `job status` attributes to the first shuffle. With one group, one slow host (member 112) was the origin of 37% and 57% of the slowest barriers; two copies avoid such a host.

| candidate | result |
|---|---|
| records leave after 3 ms, not with the barrier | median of each second's P99 308 without it and 306 with it, alternating in one run. Rejected |
| a direct mesh of 40 members | P50 257 instead of 217, in the next run on the same hosts. Rejected |
| log hosts of 8 cores instead of 4 | P50 152 instead of 217, on other hosts |

## A slow log node

One log node led only job shards, and was stopped for 100 ms of every second in alternate periods of 10 s. The median of each second's P99, over all partitions, was 199 with it and 194 without.

## What disturbs a run

- **Changes of leader.** Each return of input shards to their preferred leader gave one second with a P99 of 400 to 530. A cold start at the full rate, or a backlog, stalls several leaders at once, and their exclusion
  causes two such changes each. The stall timeout is now longer while another log node is excluded; that was not measured by itself. Leader hints in Produce responses, which would save the clients' backoff, were not tried.
- **The recount.** Each of its ten hosts reads the whole input. They fell 40 to 100 s behind and then read from the disks, and each second's P99 was 200 to 900. Both such runs were abandoned.
- **The load generator.** On a cold host it fell up to 4 s behind, and handed 3M records over late.

**The same traffic without the engine** was not measured. A program with blocking sockets and a thread for each had a P50 of 248 ms for both rounds, ten times the engine's, so it measured itself.

## Open

- Overload: with 1.6M events/s into one loop, the card rows trail by 46 s instead of 24 s. By reading, a lagging key group gets little work while input waits, and then reads its changelog back. The slow end of a backlog on 150 hosts may have the same cause.
- A backlog of a consumer, such as the recount's, still delays live rows. See [backlog-reads.md](backlog-reads.md).
- A log node is excluded after 1.5 s at 25 ms. In one run, that caused five departures of leaders and four returns, and most of the seconds above 400 ms. See [leader-changes.md](leader-changes.md).
