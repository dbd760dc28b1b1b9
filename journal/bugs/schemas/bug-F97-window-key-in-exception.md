# F97: a window key appeared in exceptions as the id

Model testers found it. If the deduplication key was also a window key, exceptions had it as `event_id` and as the record key. `ExceptionRows.selectId` now gives null for both, from the stored point of
[F33](bug-F33-union-record-name.md) on, since the id selects the row's partition. `partition` and `offset` still identify the record.

Test: `DecodingRulesTest.idThatIsAWindowKeyIsInNoExceptionFromTheUpgradeOn`.

**What failed.** The first fix also routed such a row by its input partition. The deduplicate stage can reach only its own key groups, so a late event crashed the job.
`JobDiskSpaceTest` showed that by chance. The row is now routed by the id that it does not show.
