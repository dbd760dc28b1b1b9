# quick-reboot-waits-75s: a host that was back before its failover got no evidence

**Found by** a model tester. A log host that answered again 0.5 s after a power loss stalled an idempotent librdkafka producer's job for 67 s. Release 0.6.0 took 6 s, because it [ended the silence too early](bug-instant-reboot.md).

**Cause.** `FailoverMonitor` began to collect evidence only while the silence was ongoing, and all shards had other leaders. After such a reboot the silence is that of a former process.

**Fix.** Evidence begins for a former process too. Its roster is kept with the silence: the next process's first report replaces it, and a producer that wrote only to that node would then be forgotten. The reproduction stalls for 3.8 s.

**Limit.** If the next process is itself appointed before the evidence begins, the wait is still `failover_timeout`.

**Test.** `ProducerFailoverTest.silenceOfAHostThatRebootsBeforeTheFailoverEndsOnceItsProducersHaveLeft`.
