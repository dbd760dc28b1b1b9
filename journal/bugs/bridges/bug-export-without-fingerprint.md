# An export without a fingerprint skipped rows after a restore

**Found by** a model developer, as the limits of [the first fix](bug-export-after-cold-copy.md). Reading the code showed one more case, the third below.

**Cause.** An export notices a restore by the fingerprint of the record before its position. These positions had none, so it continued at a reused offset and reported nothing.

| position | fix |
|---|---|
| of an export that was killed between a consent and its next fetch | each start and reconnect looks up the first offset after the last copied timestamp. One below the position shows another restore |
| of `--from latest`, or of an earlier release | the session reads that record before it stores the position. If retention has deleted it, the fingerprint is one that no record has |
| after retention had deleted the last copied record | the fingerprint stays, since only a restore can put a record there again |

**Rejected.** Adopting the first fetched record's fingerprint needs less code. But it leaves the same window, and takes a new record for a copied one if the restored partition ends just before the position.

**Limits.** A restore before an upgraded export's first session goes unnoticed once the partition has grown past the position. The upgrade shares its code with `--from latest`, and has no test of its own.

**Test.** `ExportAfterRestoreTest.reportsSecondRestoreAfterAcceptedLoss` and `reportsRestoreWithoutRetainedCopiedRecord`. Without the fix, the export kept running in all four new cases.
The first leaves the killed export's position by writing that record to the position topic again.
