# A crashed Kafka leader stopped an import's results for over 70 s

**Found by** a model developer, who killed one of three brokers to measure the cost of another fix.

**Cause.** The probe's `listOffsets` call waited for the dead leader until `default.api.timeout.ms` (60 s), although Kafka had elected another after 9 s.

**Fix.** The probes have their own admin client, whose calls time out after 5 s. Results then resumed 31 to 36 s after the crash.

**Test.** `SourceMonitorTest.progressContinuesAfterALeaderHasEnded`.
