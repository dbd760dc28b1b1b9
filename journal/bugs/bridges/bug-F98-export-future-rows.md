# F98: the export failed for rows that are over 1 h ahead

**Found by** a model tester, with a backfill of day-long windows and Kafka 4.

**Cause.** A row's timestamp is its `window_end`, and Kafka 4 refuses timestamps more than 1 h ahead by default. The export created its target without changing that.

**Fix.** It creates the target without limits on timestamps. Brokers before 3.6 refuse those settings and have no limit by default, so it then leaves them out; no such broker was run.
For an existing target, the error names the settings.

**Test.** `BridgeErrorsTest.exportsRowsWhoseWindowEndsTomorrow`.
