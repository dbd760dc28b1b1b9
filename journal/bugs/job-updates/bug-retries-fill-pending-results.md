# The retries of a waiting command blocked `job cancel`

A lead of model testers, confirmed in the coordinator's simulation only. Each retry of a waiting command took one of the 256 entries of `PendingResults` for 120 s, and a full list refused every command.
Retries now share the entry of their request.

**Test.** `CommandValidationTest.retriesOfAWaitingSubmissionDoNotBlockItsCancellation`.
