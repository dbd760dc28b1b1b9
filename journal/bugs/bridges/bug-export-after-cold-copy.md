# An export skipped rows after the restore of a cold copy

**Found by** a model tester. Kafka lacked 1,000 new rows, and the export reported nothing.

**Cause.** A restored partition assigns its later offsets again. The export noticed that only while its position was above the partition's end.

**Fix.** The position also has the timestamp and a checksum of each partition's last copied record. The export reads that record again at its start and after every new connection of its
consumer, which reconnects without an error. If it differs, the export exits with the cause. With `--accept-data-loss` it continues after that timestamp, since the first reused offset is unknown.
The changed position is now stored at once; before, a consent lasted only if a record followed it.

**A regression, found by another model tester.** The first fix forgot the timestamp at the consent. If the restored job had not yet written its rows again, Kafka got them twice. The position now keeps it until a later record is copied.

**A second restore, found by a third model tester.** After a consent the position had no checksum until a record was copied, so the restore of an older copy went unreported and new records were skipped.
The skip timestamp is now a separate field. The export reads the record before its new position, and stores the fingerprint of each last skipped record.

**Rejected.** Leader epochs, as in the import: stored batches have none, and a restored cluster would repeat them. A new topic id or an offset gap: a cluster cannot know that all of it was restored.

**Limits.** See also [positions without a fingerprint](bug-export-without-fingerprint.md). Rows with exactly the last copied timestamp count as copied.

**Test.** `ExportAfterRestoreTest`, with a paused and a restarted export, with a job that writes its rows again after the consent, and with a second restore.
