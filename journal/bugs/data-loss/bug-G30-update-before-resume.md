# G30: an update of a suspended successor changed the rule of old rows

- **Found by** a model tester. 507 rows stayed wrong.
- **Cause:** a job without a commit counted as having no rows. So did a rebuilt backfill, and a successor's settings changed for all time.
- **Fix:** `JobSwitches.needsSwitch` covers successors and every rebuilt job, and settings apply from the start on. This also ends the refusal that made an update of a suspended, rebuilt job time out. See [read-ranges](../../decisions/read-ranges.md).
- **Test:** `ReadRangeTest.successorThatIsUpdatedBeforeItsResumeCorrectsOldRowsByTheirDefinition`, `settingsOfAJobThatHasNotResumedApplyFromItsStartOn` and `rebuiltBackfillKeepsTheDefinitionOfItsRows`, `RandomRangesTest`.
