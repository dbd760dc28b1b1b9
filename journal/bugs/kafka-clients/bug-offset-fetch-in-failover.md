# A consumer that fetched its committed offsets during a coordinator failover never read

**Found by** a model tester, with librdkafka 2.3 and 2.13 and aiokafka 0.10. Java and kafka-python retried.

**Cause.** `OffsetFetch` was answered with `COORDINATOR_NOT_AVAILABLE`. aiokafka treats that as fatal. librdkafka looks up the coordinator again, but does not repeat the request, and leaves the partition stopped.

**Fix.** The answer is `COORDINATOR_LOAD_IN_PROGRESS`, as Kafka's is while offsets load. All 12 consumers of the tester's script then read from their offsets, also after all coordinators had been down for 100 s.

**Test.** `KafkaEndpointFaultTest.offsetFetchWithoutACoordinatorGetsTheErrorThatEveryClientRetries`.
