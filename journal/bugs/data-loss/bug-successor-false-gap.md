# A successor reported a gap in rows that it had written

- **Found by** `RandomRangesTest`, seed 200001. A `Coverage` line named 279 s of rows as missing, with all input retained. A reader of that topic would have adopted the gap.
- **Cause:** the successor started before a change of `where`, which a change of `having` had followed. Its stage took over the range of the replaced one, but its first former definition kept the later start.
- **Fix:** `FormerStages.retireForSuccessor` lowers that start for a current stage, as it did for a removed one.
- **Test:** that seed.
