# What a source waits for

## Problem

On [150 hosts](../measurements/separate-hosts-0.6.0.md), the `input` segment of the median row took 47 ms, with syncs of 1 ms and an idle round trip of 2 ms. Its limit is three one-way delays and a sync:
leader to follower, back, and leader to source. New Flight Recorder events on those hosts showed that the commit itself was not the cause:

| ms on 21 log nodes at 2M events/s, one run | P50 | P90 | P99 |
|---|---|---|---|
| sync | 1.0 | 3.5 | 9 |
| from the flush of an input shard to its commit | 5.4 | 9.9 | 22 |
| a producer has five unanswered requests; about 130 times a second on each node | 6.2 | 11.5 | 25 |
| arrival of a fetch after its tick, on a typical node (an earlier run) | -4 | 10 | 25 |
| the same on the three hosts with the most steal | 3 to 12 | 37 to 54 | 74 to 102 |
| the watermark's hold, on a typical shard | 26 | 35 | 69 |

So three things were wrong:

1. **One fetch in flight.** The next one left when the response was decoded. If it arrived after its tick, the leader began a new commit for it, and a slow shard advanced by one tick for each round trip.
2. **The read clock waited for every blocked producer.** That is a commit, a round trip to the client and 5 ms, and then a second commit. The client waited for a flush that in turn waited for the read clock, or for a timer.
3. **The hold exceeded the 20 ms that the ticks allow for**, so most barriers were missed once, which cost another round trip.

## Options

A simulated shard with four producers of `linger.ms=5`, syncs of 0.5 to 1.5 ms, and a tick every 20 ms. Cells are P50 / P97 in ms from the tick to the response, and flushes per second. The former code was not run with these syncs.

| one-way delay, ms | 0.05 to 0.3 | 1 to 7 | 2 to 9 | 2 to 13 |
|---|---|---|---|---|
| a fetch announces the next tick, which the leader commits without it | 1 / 2; 51 | 14 / 25; 94 | 20 / 35; 161 | 46 / 82; 224 |
| that, and a flush every 10 ms | 1 / 2; 100 | 12 / 22; 119 | 20 / 34; 168 | 45 / 81; 224 |
| that, and a flush every 5 ms | 1 / 2; 200 | 12 / 17; 199 | 18 / 31; 193 | 46 / 80; 220 |
| the announcement, and **the read clock may trail by the usual hold** | 1 / 2; 51 | 12 / 17; 88 | 17 / 23; 141 | 44 / 65; 235 |
| that, and a late fetch announces two ticks | 1 / 2; 51 | 12 / 17; 86 | 17 / 24; 111 | 34 / 53; 162 |

- **Wrong guess:** more flushes would keep producers below their limit. They cost up to four times the syncs, and gain nothing once the read clock may trail. They do halve the P99 of a record's wait in its client, from 14 to 8 ms in the third column.
- The read clock now stops where the oldest blocked producer began, instead of the whole pass waiting. That is the same guarantee, and one queue less.
- The announcement (commit 7af68dbc) left the round trip, as the last column shows. **Fetches in advance** replaced it, together with the leader's prediction of read times.

| how a fetch is sent before the previous response is known | outcome |
|---|---|
| with the old positions; the source skips what it has | rejected: up to six times the bytes, at the hosts that have the most traffic |
| the leader pushes responses for credits | rejected: retries, failover and cancellation all assume one response for each request |
| **the leader continues its last response, and the source checks the start** | chosen. Lost state only repeats input |

With real processes and clients, and 2 ms plus an exponential 1.5 ms added to each frame, the former code reproduced the hosts: `input` was 48 and 49 ms in the median, and `append` 26 and 27.
The new code had 22 and 26, in one run. All shared four busy cores at 120,000 events/s, so the tails say little: P99 was 228 and 235 ms before, and 353 after, with a P99 of the commits of 40 ms instead of 23.

## Measured

One run of each, without a recount. Latencies are in ms.

| load | measure | before | after |
|---|---|---|---|
| 2M events/s on 150 hosts; [other changes](../measurements/where-the-time-goes.md) and other hosts too | `input` of the median row | 58 | 16 |
| | `hold` and `barrier`, part of which `input` used to contain | 20 | 36 |
| | the same three segments in the paths from P90 to P99 | 203 | 62 |
| 2M events/s, 150 workers on one idle host, log in memory | P50; P99 | 274; 537 | 233; 382 |
| | log, µs per event | 1.68 | 1.64 |
| 1M events/s, 8 workers on that host | P50; P99 | 97; 116 | 96; 112 |
| | log, µs per event | 1.79 | 1.71 |

**Release 0.5.0's P99 of 104 ms on 8 workers is not reached. Wrong guess:** that the flush every 20 ms causes that difference. The flush happens at the tick, and `input` is 4.5 ms in the median.
The cause is the barrier interval of 20 ms, for which a row waits 17 ms in the slowest 1%, against 6 with 10 ms. That interval [saves 0.43 µs per event](../measurements/main-job-on-one-host.md#the-path-of-a-row).

## A stalled connection

That network holds the packets of one pair of hosts for up to 390 ms.

| path of an overdue fetch | outcome |
|---|---|
| a follower answers it | rejected: it learns of a commit with the next flush, has no read clock and no cache, and may have been deposed |
| a second connection to the leader | rejected: it has the same pair of hosts |
| **a follower relays it** | chosen: two more hops, and no new rule about what may be read |

In `InputPathTest`, stalls of 350 ms stop the rows for under 90 ms, of which 40 are the gaps of its producer. Appends are not repeated: a stalled one delays only its member's rows.

## What remains

- A producer's stalled connection holds the watermark, and a stock client has no second path.
- `append` is also three one-way delays and a sync, and the trace adds the answer's way back. On those hosts a member's own append took 18 ms in the median, and an entry waited 0.7 ms for other writers.
