# A restarted export skipped the check of its position

- **Found by** tester a22, who killed a Kafka broker and truncated the position topic.
- **Symptom:** about 2,200 repeated records if the coordinator was down at the session's start. About 630 if Kafka lost only its last positions, although the export ran for 10 s more.
- **Cause:** a failed read of the group was ignored if Kafka had any position. Only the session's thread committed to the group, and it was blocked in Kafka's transaction.
- **Fix:** a failed read ends the session, unless the cause is a missing permission. A timer commits the checkpoint.
- **Cost:** a start, a takeover or a retry waits for a coordinator. A running session needs none.
- **Tests:** `ExportCheckpointsTest.unavailableGroupEndsTheSession` and `lastPositionIsCommittedWithoutAnotherCall`.
  The tester's script no longer reaches its verdict: it never restarts the coordinator, and it finds no position after the group's to truncate.
- **Open:** [export-position-loss](bug-export-position-loss.md). SIGTERM does not flush the checkpoint.
