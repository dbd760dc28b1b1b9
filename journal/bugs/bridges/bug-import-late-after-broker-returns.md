# Imported records were late after a silent Kafka broker returned

**Found by** a model tester: after 32 s of dropped packets, about 5,500 of 23,000 records were late, in three of four runs.

**Cause.** The import tested a former leader only after a successful probe. The probe hung until the broker returned, so the hold was 12 s. TCP delivered the producer's requests 55 s after the fault.

**Fix.** TCP's backoff at most doubles an outage, so every hold grows by the time since the last successful probe, up to half of librdkafka's request timeout. That needs no leader change.
A former leader must also answer a Kafka request as a non-leader, or refuse it. The former TCP check alone passed a proxy, and a broker that had not learned of its successor. These two cases were tested only with a fake broker, and a hung disk not at all.

**What failed.** Alone, the longer hold stopped results for about 55 s after a broker's restart. See [the dead leader](bug-import-probe-waits-for-dead-leader.md).

**Tests.** `SourceMonitorTest`, `BrokerSilenceTest` and `RetryHoldsTest.waitsForTcpRetransmissionsAfterAnOutage`.
