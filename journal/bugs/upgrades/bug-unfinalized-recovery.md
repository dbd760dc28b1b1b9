# unfinalized-recovery: seven fixes apply only after `cluster finalize-upgrade` (open)

**Found by** the models that wrote those fixes.

**How it shows.** At cluster version 7:

| case | fix at version 8 | expected failure |
|---|---|---|
| a rebuild erases the `Coverage` line that rows may differ | [rebuild-erases-coverage](../data-loss/bug-rebuild-erases-coverage.md) | `CompleteRowsTest.rebuildAndUpdateKeepTheLineThatRowsMayDiffer` |
| an approval also covers a further loss of the shard's end | [N2](../data-loss/bug-N2-approval-drops-old-segments.md) | `RandomApprovalTest.secondLossNeedsItsOwnApproval` |
| a raised retention of an output topic hides its deletions from a reader's update | [G7](../job-updates/bug-G7-update-silences-long-rule.md) | `DiscardedStateTest.readerIsRefusedOnlyForDeletionsInItsOwnInput` |
| a reader forgets the gap before an added topic's first row | [reader-ignores-writer-gap](../job-updates/bug-reader-ignores-writer-gap.md) | `DiscardedStateTest.readerLacksTheRowsThatItsWriterHasSkipped` |
| a cancellation drops the open round of corrections | [cancel-drops-corrections](../job-updates/bug-cancel-drops-corrections.md) | `CoarseSlideTest.cancellationBeforeTheFinalizationWritesTheCorrectionsOfTheOpenRound` |
| lookups fail for up to a slide after a start | [coarse-slide-update-stops-lookups](../lookups/bug-coarse-slide-update-stops-lookups.md) | `CoarseSlideTest.lastWindowIsAnsweredAfterALatestStart` |
| a paused or cut-off worker that is removed after a change of the active coordinator returns as active | [removed-worker-without-session](../coordinator/bug-removed-worker-without-session.md) | none |

**Cause.** Each fix needs a field that release 0.6.0 cannot read; see [version 8](../../decisions/version-8.md).

**Test.** The same steps pass at cluster version 8. The first case showed only in a job without `event_time`. With it, the line remained, presumably because the rebuild [reads all input](../../decisions/watermark-resets.md#input-from-before-the-finalization) and so gets the line again.
