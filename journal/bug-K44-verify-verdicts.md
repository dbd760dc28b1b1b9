# K44: false mismatches and blind spots of `verify` (partly open)

They were known from the simulation and from reading the code.

| showed as `MISMATCH` for right rows | cause | fix | test |
|---|---|---|---|
| `--share`, with copies of an id that have different window keys | a share deduplicated only the records of its keys | it deduplicates all ids, and so needs their memory | `RecountTest.sharesAcceptCopiesWithDifferentWindowKeys` |
| a hold beyond `--lookahead-mib` | the oldest input was decided before a delayed record was read | the recount measures that delay, and starts again with a lookahead that covers it | `VerificationTest.recountsHoldBeyondTheLookahead` |
| differing copies without unique rows | the earlier copy was assumed to be on time | `INCONCLUSIVE` | `RecountTest.provesNoMismatchOfCorrectOutputWithoutUniqueRows` |
| a schema id that was assigned after its denial | the registry has no history | the record is recounted as `malformed`; `INCONCLUSIVE` | `JobOptionsRecountTest` |
| an array of `int` read as `double` | Avro's resolving reader | `ValueResolution` had already replaced it | `ValueResolutionTest` |

**Why a new verdict.** The watermark at a dropped copy, and the registry's earlier answers, are in no topic. `EXACT` would trust the engine exactly where F53 was wrong. Inferring the canonical
copy from count rows is a search over all combinations of ambiguous ids, which was not attempted.

**Open.** An acknowledged record is not confirmed in a block with other producers' records: the load's report has one checksum for a block, and no offsets. The verdict can then be `EXACT`
although the log replaced a record; the report prints how many were confirmed. A fix needs each acknowledged offset in the report and a second pass, and was not attempted.
Expected failure: `RecountTest.reportsReplacedAcknowledgedRecordBesideThoseOfOtherProducers`.

**No wrong verdict.** Expired records are missing from the differences, but they count as late. An update's switch time is the engine's choice, so only its status can tell it.
