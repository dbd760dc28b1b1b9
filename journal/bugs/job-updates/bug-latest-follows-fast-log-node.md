# `start_from: latest` followed one fast log node while the log started

- **Found by** a tester, as a regression of f34e5e24. With one of three log nodes 20 s ahead and another still down, a new job skipped 1,535 of 1,889 events.
- **Cause:** a node whose clock was not ready reported an error of 0, so the coordinator took its wall clock for the log's time.
- **Fix:** such a node reports `CLOCK_NOT_READY`, and the median leaves it out. Without a ready node, the submission is `UNAVAILABLE` and is retried.
- **Second cause:** that answer became "output topic already exists", because its handler saw the topics of the same transaction. The check now follows the handler.
- **Rejected:** requiring a storable clock. Two nodes that disagree before the first shard might never have one.
- **Test:** `CompleteRowsTest.latestIgnoresOneFastLogNodeWhileTheLogStarts`.
