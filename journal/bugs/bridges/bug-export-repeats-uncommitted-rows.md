# An export repeated rows after the loss of a whole disk

**Found by** a model tester; it is what remained of [the import's repeats](bug-import-repeats-after-loss.md). Kafka got 24 of 18,431 ids twice, and the export reported nothing.

**Cause.** Rows are visible before their commit. If input and output are lost together, no disk of the cluster knows of the rows after the last commit, so the job writes them again when the import repeats
their events. The export crossed the offset gap without a check.

**Fix.** The export's position does know: it has the last copied timestamp. If the first row after a gap is not later than that, the export exits as after a restore. With `--accept-data-loss` it
continues after that timestamp. A gap without such a row needs no consent, as before.

**Rejected.** Skipping without a consent would silently drop new rows of those times, such as `expired` exceptions. Comparing them with the target's records needs a permission that exports do not have.

**Cost.** After such a loss, an export under load usually needs its own consent.

**Still open.** A consumer that reads Gangway's topic itself gets those rows twice (repeat-of-uncommitted-row).

**Test.** `ExportAfterRestoreTest.repeatsNoUncommittedRowAfterLossOfInputAndOutput`.
