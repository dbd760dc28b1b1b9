# K16: an added stage reported no missing_key or invalid_value during its fill (partly open)

A review of the features found it. The stage skipped such events, so its counts were right, but the exceptions topic lacked their rows until the fill had
caught up. Those rows therefore depended on the fill's speed.

**Cause.** A partition of the exceptions topic has one writer and one position, so a fill cannot write it. The job's own tasks did not know the stage.

**Fix.** A deployment's `spec` includes the stages that are being filled. The job's tasks check their fields and write the exception rows from the switch on,
and route no event to them (`JobPlan`, `WindowEdges`).

**Test.** `CompleteRowsTest.addedStageReportsMissingKeysWhileItIsFilled`.

**Open.** A stage also has rows before its switch: from the job's commit at the update, or from its removal if it is added again. Exception rows for that
period would follow later ones, below a `committed_watermark` that readers of the topic have already seen.
`CompleteRowsTest.stageThatIsAddedAgainReportsMissingKeysOfItsAbsence` is an expected failure.

**Specified in 0.6.0** in docs/job-changes.md. `CompleteRowsTest.stageThatIsAddedAgainReportsMissingKeysOnlyFromItsSwitch` replaces the expected failure.

**Open as K16.** In 0.7.0 that test ends with the expected failure again.
