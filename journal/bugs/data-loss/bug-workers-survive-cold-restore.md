# Workers that ran through the restore of a cold copy ignored every attempt

**Found by** a model tester. The job had no commit for 78 s, and status said only "did not prepare in 15 s". By reading, such a worker could also have reused state of the abandoned history.

**Cause.** The restored coordinators use attempts and topology versions again, and a worker ignores those at or below its own. A coordinator took a worker that is ahead for a sign of its own deposition.

**Fix.** A worker keeps the `MetadataPosition` of its topology, as log nodes do, and gets no session if the metadata's history lacks it. The coordinator commits an empty command, which a deposed leader cannot, and then sends `DiscardHistory`.
The worker drops its attempts, state and topology, and registers with a new incarnation.

The first fix compared topology versions, and assumed that a later worker's attempts would be aborted. Another model tester showed that they are not: a worker that was paused until the versions had
caught up stalled the job, or failed it with an attempt whose number had been reused.

Raising the metadata's counters instead was rejected: `LogWitnesses` detects a restored metadata backup by the same version, so an early worker would have hidden that rollback.

**Test.** `ColdCopyTest.workersThatRunThroughTheRestoreDiscardTheAbandonedHistory`.
