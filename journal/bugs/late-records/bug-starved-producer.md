# starved-producer: a client that timed out on answered requests lost its hold

**Found by** the promise check: `sparse-80k` had 2,190 unexplained late records, and `sticky-100k` had 654. The data of those runs was gone, so the traces below are of reproductions with the same symptoms.

## sparse-80k

Five runs on 6 to 12 cores, four of them without the faults, did not show it. Producer 0's I/O thread then shared one core with ten busy loops for 9 s. That gave 19,828 late records, all of that producer, with 935 unexplained.
A replay of the stored shards through `LiveWatermark` gave the same count.

All were in one shard. The client closed its connection 46 ms after an append, with three answered requests that it had not completed. The check sets the recommended `request.timeout.ms=1000`.
The leader stored `PRODUCER_CLOSED`, which ends the hold. The next new batch came 2,478 ms after the last one, beyond `producer_timeout`. The producer was then no longer steady, so 15,230 records under 2 s old were late too.
It had no gap of over 500 ms in the other shards, so this is [class 1](../../decisions/late-record-classes.md).

**Wrong guess.** The event times that are ahead (K10) played no part.

| replay | late records |
|---|---|
| as stored | 19,828 |
| without the close | 19,828 |
| with `producer_timeout: 5s` | 19,828 |
| both | 0 |

**Open.** A fix must ignore a close that follows an append at once, which would stall results whenever a producer ends. It must also hold beyond `producer_timeout`.
`KnownLateRecordsTest.backlogThatFollowsAGapBeyondProducerTimeoutIsOnTime` and `tools/known-issues/run K7` are the expected failures.

## A pause within `producer_timeout`: fixed

The same close broke the promise for pauses of 1 to 2 s. The load was that of `sparse-30k` without its faults, and its process was stopped five times for 1.3 s. Each rule ran on a busy host.

| a close ends the hold | late records of about 1.04M |
|---|---|
| if no request is unanswered, as before | 125,735 |
| and it is no TCP reset. Most of these closes still looked orderly | 88,715 |
| and, instead, the last append was within 500 ms. Some clients sent one more request first | 1,918 and 4,381 |
| **and no silence of over 500 ms ended in the last 500 ms** | 0. Beside other tests on its cores, a run had no early close event, but 33,410 when two producers fell over 2 s behind |

The leader omits the event, so no format and no reader's rule changes.

**Cost.** A steady producer that really ends after such a silence holds like one that has crashed. A request timeout below 500 ms is not covered.

**Test.** `ClockAndEventsTest.recordsNoCloseThatFollowsAPauseBeyondTheRequestTimeout`.

## sticky-100k

Nine runs had no unexplained record. Four of them had 141 to 161,554 that were sent late. A run in which one I/O thread lacked CPU for 3 s had 169 unexplained ones, in two groups. A packet capture showed:

| records | silence on the connection | the client meanwhile |
|---|---|---|
| 69 | 121 ms | waited 40 ms for a core, and then its process paused for 75 ms |
| 100 | 105 ms | its process paused for about 95 ms |

The log had answered the earlier requests within 44 ms. The check calls these records unexplained because its client ran for over 10 ms before the pause.
The leader saw both silences, so they are class 1. They outlast its [wait of 100 ms](bug-fleet-restart.md), and a longer one would break the latency promise.
They stay open as F108 and fleet-restart, with the expected failures in `ProducerMonitorTest` and `tools/known-issues/run K7`.

## Unexplained records on starved cores

The Java fleet and its cluster shared three cores with builds, with `max_out_of_orderness=150ms` and `--capture`. Three runs had 31, 1 and 18 unexplained late records, all before their fault.

All 50 left their client late: they reached the log's socket 155 to 383 ms after their event time, on a connection without a slow request. The log appended them within 8 ms. So no log could have had them in time.

In a run against release 0.5.0, 130 were unexplained. The load's own record of pauses and waits for a core covers 79 to 100% of the time from each event to its append, and the rest is under the limit for all of them.
`verify` counts a stall only if it began before the record would have left, so a client that runs briefly between many stalls stays unexplained. That rule is unchanged, since a wider one would also excuse a log that stalls at the same time.
The data of the earlier runs with 6 to 82 such records is gone, so the same cause is likely there, but not shown.

**Open as starved-producer.** A steady producer that lacks CPU loses its hold if it falls over `producer_timeout` behind, or drops a connection on which it was still sending because it read the responses too late. Its records are then late until it is steady again.
