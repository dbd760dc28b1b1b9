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

## Threads of a log node

Three runs of 70 s followed each other on the same hosts. Within each, the other variants alternated every 4 s.

| variant | log cores | median of each second's P99 |
|---|---|---|
| four I/O threads | 25.8 | 194 |
| **one** | 22.5 | 180 |
| none | 20.0 | not comparable: four changes of leader stalled it for 3 s each |
| the process pinned to 3 of 8 cores | | 189 against 188, and 175 against 195. Rejected |
| a flush interval of at most 16 ms | | 215 against 188, and 182 against 195. Rejected |

**The measurement was part of the load.** Each of three latency processes also read the whole input for the floor. A run with three such readers had a median of 232, and the runs above, on other hosts, had one. Hence `--no-input-floor`.

## What remains

With [rarer changes of leader](../decisions/leader-changes.md), one run had none in its first 160 s, and its seconds were between 150 and 230 but for one. The next run on the same hosts, which by then had more steal, had a median of 216 and a P99 of 302
with no restart and two exclusions. So the tail now follows the hosts. Its cause within such a run was not traced.

A recount after the load works where one beside it did not. The disks hold 380 s, and 14 shares on the worker hosts took 7 minutes.

## Backlogs

All workers were paused, with full state. The first drain, of 30M events, restarted the job because a log node "blocked" it for 3 s, and was not finished after 23 s. The second, of 56M, had no exclusion and took 16 s.
The third, of 60M, took 39 s. In it and the first, log nodes were excluded one after another, and their leaders gathered on the others. **Open:** under saturation a delay probably measures queueing, so
the limit of 200 ms for a backlog is too low. A higher one was not tried. An earlier run of release 0.3.0, with three fifths of the state and on other hosts, drained 30M in 9 s.

## The coordinator under many registrations

A node leaves a coordinator that is silent for 1 s, and registers again. That can keep a slow coordinator slow.

| run | what happened | change |
|---|---|---|
| failover to a coordinator that had started 10 s earlier | most nodes timed out three or four times. One log node's connection closed without its `Reconnecting` message, so its shards moved, and all rows stalled for 3.7 s | for 2.5 s after a failover, a closed connection means "awaited" |
| 500 workers on 34 hosts, coordinators of 2 cores | the coordinator's host was saturated, over half of it outside the JVM. All 500 workers registered again every second for a minute, and no row appeared for 34 s. Once that ended and the backlog was drained, each second's P99 was 230 to 310 | the timeout doubles, up to about 3.4 s, while one coordinator stays silent |

After that change, 500 workers on 150 other hosts had their first rows within 2 s of the load, and none left the coordinator once the job ran. That is one run, with no control on the same hosts.
