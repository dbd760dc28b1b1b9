# The export of a bridged job's exceptions exited at once

**Found by** a model tester. One malformed record before the import's first progress made `bridge export` exit: "has timestamp=1970-01-01T00:00:00Z, so ... would delete it at once". The fix of K18 had added that check.

**Cause.** An exception's timestamp is its partition's watermark, and the log stores 0 while there is none. The export took that for the row's age. In 0.4.0 it passed the 0 on to Kafka.

**Fix.** Such a row is sent without a timestamp, so Kafka's producer gives it the current time, and the target's retention starts then.

**Test.** `BridgeErrorsTest.exportsExceptionsThatPrecedeTheFirstWatermark`.
