# K44: false mismatches and blind spots of `verify`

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

**A lost record among other producers' records.** The load's report had one checksum for a block and no offsets, so the verdict was `EXACT` although the log had replaced a record. The report now has
the acknowledged offsets as runs, and `verify` reads each such block again. One pass cannot do it, since the report appears only at the end. The producers of a process merge their runs, so a
full block has one. If the offsets exceed 32 MiB, or retention has deleted the block, the verdict is `INCONCLUSIVE`. A header that marks the load's records was rejected: it changes the measured workload.
Test: `VerificationTest.checksAcknowledgedRecordsBesideThoseOfOtherProducers`.

**No wrong verdict.** Expired records are missing from the differences, but they count as late. An update's switch time is the engine's choice, so only its status can tell it.
