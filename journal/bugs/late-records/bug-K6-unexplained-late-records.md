# K6, K7, K8, K12: late records that no fault explained

**Found by** the fault matrix and the promise check. Packet captures then showed, for each late record, when its request left and how many requests of its connection were unanswered.
All runs had five cores of a busy VM.

## A client at its request limit: class 1

**Cause.** A Java producer sends nothing while five requests are unanswered. A commit of under 40 ms caused no hold, although the leader could count the requests.
With `linger.ms=0`, `max_out_of_orderness: 30ms` and two log nodes that paused for 36 ms at a time, all 37 traced unexplained records had waited so. So had four of `sticky-1k` with seed 2.

**Fix.** From a connection's fifth unanswered request, the node's read clock waits for its next request: until 50 ms after the response, and for 1 s at most. A connection that has ever had
more than five is exempt. Batches store the read clock, so no format and no reader's rule changes.

**What failed.** The first form waited only 5 ms after the response. It passed in simulation, and changed little on real processes: the four records above left 14 ms after it.

**Not covered.** A client with a lower limit, and one that waits for the log's answer on a new connection. The cost in latency was not measured.

**Test.** `ReadClockTest.batchThatWaitedAtTheRequestLimitOfItsClientStoresATimeBeforeItsCreation`.

## A slow client: class 2

| run, before the fix | unexplained | left late, below the request limit | left late, on a new connection | reached the log in time |
|---|---|---|---|---|
| `java-keyed none --rate 5000 --producers 10` | 6 | 6 | 0 | 0 |
| `java-keyed kill pause-5 --rate 5000` | 3,504 | 3,489 | 15 | 0 |

A client that may send and does not looks like one that has nothing to send. The checks call such records unexplained because they do not see when a request leaves. They are unchanged, so
`sticky-1k` still fails at times: in two of five runs.

The records of `sparse-30k` had [another cause](bug-K7-frequent-producer-pauses.md).

**Not traced.** K12's soak and bridge runs were not repeated.

**Open as K6 to K8, K12.** At `max_out_of_orderness: 50ms`, Java producers have late records that no fault explains, mostly on busy hosts and after a cold start. Nearly all traced ones left a slow client late.
