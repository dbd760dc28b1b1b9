# F13: the withdrawal of a job whose output had a reader halted every coordinator

Found by model testers. A worker's failure withdrew a job before its first commit. That deleted its output topics, one of which another job read, and every start then halted.

**Fix.** The withdrawal ends the readers in the same command: it withdraws one that has not committed, and cancels the others, with the cause. The writer has written no row, so no
result is lost. Refusing a reader until its writer has committed was the alternative; it would forbid an order of submissions that works. The withdrawal also keeps an input schema
that `topic alter` has declared meanwhile. The checks and the repair of stored directories are those of [F12](bug-F12-update-before-first-commit.md).

**Tests.** `CommandValidationTest.withdrawalOfAWriter*`, `DamagedMetadataTest`.
