# Workers that ran through the restore of a cold copy ignored every attempt

**Found by** a model tester. The job had no commit for 78 s, and status said only "did not prepare in 15 s". By reading, such a worker could also have reused state of the abandoned history.

**Cause.** The restored coordinators use attempts and topology versions again, and a worker ignores those at or below its own. A coordinator took a worker that is ahead for a sign of its own deposition.

**Fix.** A worker whose topology version is above the metadata's gets no session. The coordinator commits an empty command, which a deposed leader cannot, and then sends `DiscardHistory`.
The worker drops its attempts, state and topology, and registers with a new incarnation. A worker that arrives after the versions have caught up holds attempts that are not its job's, and these are aborted as before.

Raising the metadata's counters instead was rejected: `LogWitnesses` detects a restored metadata backup by the same version, so an early worker would have hidden that rollback.

**Test.** `ColdCopyTest.workersThatRunThroughTheRestoreDiscardTheAbandonedHistory`.
