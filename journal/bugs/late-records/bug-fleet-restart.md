# fleet-restart: 300 default producers had late records in a run with three faults

**Found by** an acceptance run: the main job on 150 partitions at 30,000 events/s, with a log node paused for 3 s, a killed worker, and all nodes killed for 3 s.
On 17 cores, 333 records were `SENT_LATE` and 78 `UNEXPLAINED`. On 8 busy cores there were 8,349 and 819.

**Wrong guess.** The restart did not cause them, although the schedule lags by 12 to 17 s then. In two traced runs, every late record was from a time without a fault of the log.
They were appended 51 to 107 ms after their event time. In a packet capture, none of 169 sampled ones had reached the log in time.

**Cause.** The 300 sticky producers share one JVM, and most late records coincided with its pauses. A sticky producer is never steady, so its pause held nothing, although the leader saw it fall silent.

**Fix.** If such a producer falls silent after eight appends with gaps of at most 30 ms, its shard's read clock waits for 100 ms (`ProducerSilences`). No format and no reader's rule changes.

| `tools/known-issues/run fleet-restart`'s command, on 5 cores for the nodes and 7 for the tools | late records of 2.9M, in each run |
|---|---|
| before | 436, 464 |
| without the wait, and with ZGC in the load; only a diagnosis | 3 |
| with the wait | 0, 0, 0 |
| with the wait, while a build used the same cores | 109, 1 |

**Cost.** The leader cannot tell a pause from a move to another shard, so each move delays results by 100 ms. With many producers that is constant, like a larger `max_out_of_orderness`.
The P99 of `java-keyless none --rate 1000 --producers 4` rose from 76 and 75 ms to 158 and 159 ms.

**Open.** A longer wait would break the latency promise. A slow producer, or one that moves to a quiet shard after its pause, is not covered either. `tools/known-issues/run fleet-restart` is the expected failure.

**Tests.** `ReadClockTest.backlogOfAFrequentProducerStoresTheStartOfItsShortPause` and `fetchWaitsBrieflyForAFrequentProducerThatHasLeft`.

**Open as fleet-restart.** At `max_out_of_orderness: 50ms`, a sticky producer has late records if it pauses for over 100 ms, or if its shard had no busy producer before the pause. Of five runs with 300 producers through three faults, three were exact. Two that shared their cores with a build had 1 and 109 late records of 2.9M. `ReadClockTest.backlogOfAFrequentProducerStoresTheStartOfItsShortPause` has an expected failure for a pause of 150 ms.
