# A planned leader change without a hold

## Problem

Every change of an input leader was a fault: the previous leader refused its producers, and the watermark held for `retry_timeout` unless all of them were steady. A drain stopped the results of irregular producers
for 2.6 s, and each client that found the new leader later held them again. So [leaving a slow host](../measurements/where-the-time-goes.md#what-stands-in-the-way) cost more than it saved within a minute.

## What the clients do

From the source of kafka-clients (`Sender`, `RecordAccumulator`, `Metadata`; after 4.2) and librdkafka (`rd_kafka_handle_Produce_parse`, `rd_kafka_metadata_update_op`; after 2.13). Older clients are as in [redirect](redirect.md).

| client | rule |
|---|---|
| librdkafka from 2.5 | applies the leader of any Produce response, also a successful one, to that one partition. An idempotent producer then waits for the partition's requests in flight; another one sends at once |
| Java | takes a hint only with `NOT_LEADER_OR_FOLLOWER`. It then retries without a backoff, one batch of a partition at a time, and refreshes its metadata. A new batch goes to a new leader while earlier ones are in flight to the old one |
| Java, after a close | refreshes its metadata too, but a request that crosses the close backs off for 100 ms, and no node sees it |

## Options

Only the chosen one was built.

| option | outcome |
|---|---|
| refuse, and end the hold once every connected producer has moved | rejected. An idle producer moves minutes later, librdkafka backs off for 100 ms each time, and one without an id gives no evidence |
| forward everything | rejected. Java would keep a slow node on its path for 5 minutes |
| forward, and close idle connections | rejected. The request that crosses the close needs a hold, `acks=0` loses it, and the node's other shards suffer |
| forward a Java batch, and answer with an error anyway | rejected. Its callback would follow those of later batches |
| forward clients without hints and ids | rejected. Each steady one would stop the watermark for `producer_timeout` at its own refresh; refused, they share one hold |
| **forward for librdkafka and during the election; otherwise refuse, and await that very batch** | chosen. [The rules](../../docs/log.md#handover) |

The hold is replaced by one invariant: while it would have lasted, the previous leader's sockets count as the new leader's own. So a slow previous leader costs what it cost before the move, for 0.5 to 2.5 s more, and a healthy one nothing.
Readers and stored formats are unchanged. Topics that no job reads keep the old path, since a node may lead thousands of them.

**What failed.** The read clock cannot bridge the time until a hold is reported. A reader's held watermark has by then followed the shard's clock, and never goes back.
With the 40 ms of a stalled commit as the threshold, 1 of 30 seeds with a failure during an awaited retry made a record 8 ms late. The threshold is now 15 ms, and the read clock stays for a second after a failure.

A batch that waited for the election first counted from the end of that wait, which review found. A new leader's code was also cold, so the log's warm-up now changes leaders; its gain by itself is not measured.

## Limits

- A steady producer without an id is a new producer on its new connection, and its old one holds for `producer_timeout`. Closing the old one would leave the new one's pauses uncovered for a second. No request field links the two connections.
- A client that first uses the previous leader after the passes have ended waits in that node's socket uncovered, as it did before.
- Without an id, order needs the earlier request to have reached the previous leader's socket by the next pass.

## Measured

In `RandomHandoverTest`, the longest stall of the committed watermark after a drain, in simulated ms. Commits are 50 ms apart.

| producers | before the finalization | now |
|---|---|---|
| 8 irregular, Java | over 2,400 | 60 |
| 8 irregular, librdkafka with or without an id | | 60 |
| steady, Java or idempotent librdkafka | | 50 |
| 8 irregular, idempotent without hints | | 500 |

Its eight faults passed 40 seeds each. Without the previous leader's waits, 7 of its 25 cases fail. It does not notice a missing `DirectRequestQueue`, so `ForwardingTest` builds that case.

On real processes, `65234df5` and the change alternated three times on one otherwise idle host of 32 cores, with the standard load's log in memory. The four loads ran side by side, on 11 and 7 cores. The first run of `65234df5` timed out.
Cells are the P99 of the worst second of the card rows after a drain, in ms; other seconds had 135 to 165. **Doing nothing** on this healthy host is those other seconds. A slow previous leader was only simulated.

| load | before | now | late records of the whole run, other than those sent late: before; now |
|---|---|---|---|
| standard, 150,000 events/s, first drain | 596, 328 | 679, 380, 450 | 0, 0; 0, 0, 0 |
| the same, second drain | 315, 220 | 342, 303, 225 | |
| 30 Java producers, 1,500 events/s | 2,727, 2,607 | 319, 287, 202 | 0, 6; 7, 1, 0 |
| librdkafka 2.14, default | 2,611, 2,651 | 260, 192, 209 | 12, 2; 30, 2, 8 |
| librdkafka 2.14, idempotent | 2,983, 2,925 | 473, 158, 354 | 2, 4; 30, 1, 12 |

Before, librdkafka's rows were still 2.6 s late when the runs ended, 5 s after the drain. The late records follow the time for which the virtual CPUs waited for their host: 98 and 13 s before, and 356, 3 and 54 s now.
Their times were not kept, so **these runs do not show that none is due to the drain.**

**The standard load gained nothing measurable here.** In the trace of its slowest 1%, `hold` fell from 270 and 99 ms to 2, 17 and 45, and `input` rose from 120 and 46 to 429, 166 and 174, since the read clock now waits instead.
Its producers are steady, so their hold had already ended with their return. What remains includes the start of the command's JVM on the same cores, and is [divided here](move-costs.md#where-a-free-moves-time-goes).
