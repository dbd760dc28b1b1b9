# import-restart: a restarted import did not wait for a silent Kafka leader's producers (fixed in part)

- **Found** as a gap in the fix for [a silent leader](bug-import-silent-kafka-leader.md).
- **Symptom:** one of three brokers was paused, and the import restarted 20 s later. librdkafka resent its records after 61 s. 6,076 of 37,704 were late, and 427 of 889 windows were wrong.
- **Cause:** a new process knows no former leader, so it waited only `--retry-timeout`.
- **Fix:** the first probe tests each replica outside the ISR like a former leader, if its partition has had another leader epoch. Kafka 4 gives the addresses of fenced brokers; a replica without one counts as silent. The same run then had no late record of 35,958.
- **Cost:** such a start waits 75 s, however long the replica has been silent.
- **Open:** a broker that answers or refuses connections again by the first probe looks like one that was never silent. A stored hold would cover only a fault that the earlier process saw. A longer wait at every start would cover all, but delay results after each restart. Neither was tried.
- **Tests:** `SourceMonitorTest.restartedMonitorWaitsForASilentFormerLeader`. `RetryHoldsTest.restartedImportWaitsForASilentLeadersProducers` is the expected failure.

**Open as import-restart.** If an import restarts within a minute after a Kafka leader fell silent, and that broker answers or refuses connections by then, it waits only `--retry-timeout`. Records that producers resend later are late.
