# G81: the manual's update of a successor was refused

**Found by** a model tester (`maintenance/successor-update-refused`).

**Cause.** The default exceptions topic follows the job's name, as `job.successor-1-exceptions`, but the successor writes `job-exceptions.successor-1`. The verifier derived the same wrong name.

**Fix.** An update keeps the stored topic unless its file names one, and a refusal prints it. The verifier takes the successor of the default, with the number from `--job-status` if it has that.

**Tests.** `SuccessorTest.jobFileWithTheNewNamesUpdatesTheSuccessor`, `JobReaderTest`.
