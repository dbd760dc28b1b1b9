# G75: an export that was cut off from one log node kept its standby waiting

**Found by** a model tester: Kafka got no row for 100 s, and neither process printed anything.

**Cause.** An unreachable leader only makes a poll return nothing, and the markers continued.

**Fix.** `ExportSourceMonitor` asks every leader for its end offset. After a failure the export's records say that it is impaired, and standbys ignore them. A process asks all leaders itself before it fences.
Ending the session instead was rejected: if a shard has no leader at all, no session could start, and the other partitions would stop too.

The same monitor warns when retention nears the export's position.

**Tests.** `ImpairedExportTest` and `BridgeLimitsTest.exportWarnsWhenItIsBehindByHalfTheRetention`.
