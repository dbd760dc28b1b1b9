# K16: an added stage reports no missing_key or invalid_value during its fill (open)

A review of the features found it. The stage skips such events, so its counts are right, but the exceptions topic lacks their rows.

**Cause.** A partition of the exceptions topic has one writer and one position, and refuses rows before it. The job has passed the times that its fill reads.

**Not fixed, and not attempted.** The job's own tasks would have to check the added stage's fields from the switch on, without running the stage. For a stage
that is added again, rows before that switch would still need a second position in the topic.

`CompleteRowsTest.addedStageReportsMissingKeysWhileItIsFilled` is an expected failure.
