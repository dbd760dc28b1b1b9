# G76 and G77: exports fenced each other if Kafka was far away or throttled them

**Found by** a model tester: stalls of 83 s at a round trip of 200 ms, and at most 13% of a quota.

**Cause.** A session's only heartbeats were its commits. A start takes dozens of round trips, and a throttled transaction takes seconds.

**Fix.** `ExportHeartbeat` has its own producer outside the transactions. It writes from before the fencing on, for as long as the start advances or Kafka acknowledges records.
A quota throttles that producer too, so after any throttling each record announces how long the next may take. With only that, the reproduction still had one takeover when the throttling began,
probably because a heartbeat preceded the first throttled response. So a heartbeat beside over 256 KiB of unacknowledged batches announces that time too.

| option | outcome |
|---|---|
| keep doubling the standby's timeout | rejected on paper: it takes about a minute of mutual fencing to converge |
| another `client.id` for heartbeats | rejected: a quota may be the user's |
| heartbeats in a consumer group or in the log | rejected: they need a new permission |

**Cost.** A standby takes over from an export that lacks one Kafka broker after 6 s instead of 1, and from a throttled one that has died after at least 15 s.

**Test.** `BridgeLimitsTest.standbyLeavesAThrottledExportAlone`. It has long transactions; no test in CI has a distant Kafka.
