# Short-lived producers beside a steady one had late records after a log node's pause

**Found by** a model tester. `tools/fault-matrix/run standard pause-5 --rate 5000 --short-lived --source max_out_of_orderness=` shows it.

**Cause.** A fault's hold ends once the steady producers are back, unless the topic has irregular ones. A producer was irregular only if it still appended a second after its first batch, so one that had ended by then never was.

**Fix.** A producer that starts over 5 s after the shard's first one of the term counts as irregular. A series of such starts is remembered like one irregular producer, for 10 to 60 s.
Counting ends instead was rejected: it needs a timer for producers that fall silent, and misses those that were steady for a few seconds.

**A producer that starts just before a failover** gets the failed leader in its metadata. Its request for a producer id is evidence, so a topic that is unavailable within a second of one counts as having an irregular producer.
A Java producer that started 300 ms before a pause of 5 s, beside the standard load, had its record late before that, and on time after it. The stall grew from 1.1 to 7.8 s.
Metadata requests were rejected as evidence: consumers and steady producers send the same ones during a failover.

**Open.** The first new producer after a quiet minute is still late if no live node has given it an id by the failover: it is not idempotent, or bootstraps from the silent node. The log knows of the fault, but only a full hold after every fault would cover that producer. With steady producers alone,
a kill would then stall results for 3 s instead of 0.3 s, and a silent host for 75 s instead of 1 s, which breaks the promise of 60 s.

**Tests.** `ProducerMonitorTest.producersThatStartAfterTheOthersAreIrregular` and `FaultEventsTest.producerThatGetsItsIdJustBeforeAFailoverIsIrregular`. `KnownLateRecordsTest` has the open part.

**Open as short-lived-producers.** If a topic has had only steady producers, and none has started for 10 to 60 s, the first records of one that starts during a fault of the log are late, unless a live node gave it a producer id just before the failover.
