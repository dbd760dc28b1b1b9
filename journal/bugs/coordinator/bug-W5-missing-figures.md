# W5: rounded totals, and no percentage or duration after a failure

**Found by** a model tester, in a browser. 

**Cause and fix.** Totals used the compact format, and are now exact. A backfill's share was a measurement of its attempt; the coordinator now keeps the last one in memory.
The banner counts the time without a status, and a failover names the time since the last commit of a job. A new kind of incident would have broken the commands of 0.6.0.

The screenshots also showed 2.4M records/s for a job with 1,000. Rates are computed from the arrival times of reports, which a stall queues. Reports less than 50 ms apart now keep the previous rate.

**Tests.** `DashboardBrowserTest`; `stoppedBackfillKeepsItsPercentage`, `majorityOfMalformedRecordsOutlastsAFailover` and `queuedReportsGiveNoFalseRate` of `StatusWarningsTest`.
