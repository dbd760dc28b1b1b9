# S1: after a restart of all hosts, the watermark stood for 90 s

**Found by** a model tester at full size, after an outage of 14 s with staggered kills. [F78](bug-F78-power-loss-stall.md) has the same cause.

**Cause.** A silence that a restarted leader continues, or infers from its host's uptime, has no rosters. So it lasted for `failover_timeout`, plus the outage, although Java's requests time out after 30 s.

**Fix.** Each node [stores how long the topic's producers can wait](../../decisions/evidence-by-node.md#a-power-loss-of-all-hosts). The run at full size was not repeated.

**Open for librdkafka**, which retries after 60 s.

**Tests.** `ProducerFailoverTest.silenceOfAllHostsEndsAfterTheRequestTimeoutOfJava`, whose librdkafka case is the expected failure; `silenceOfAReplacedHostOutlastsTheRequestTimeout`; `RandomSilencesTest`.

**Open as S1, S3.** At 2M events/s, results took 60 and 62 s to catch up after all nodes were killed and restarted 14 s later, and [111 s on 150 hosts](../../measurements/full-size-0.7.0.md#the-releases-code), where the job restarted twice during the drain. A backlog drains at about 10M events/s instead of 15M, where the log hosts' network is full. [Performance](../../../docs/performance.md#faults) has the runs.
