# G17: an upper-case uuid differed from its own `previous`

**Found by** a model tester: 9 false alerts in 10 events with one device.

**Cause.** The decoder gave a field two readings. Its key was normalized, and its operand was the text as written. So `a = b`, literals, `LIKE` and a key `SUBSTRING(a, ...)` depended on the spelling too.

**Fix.** An expression reads a `uuid` through `AvroKeyReader`, as a key does, and converts the other operand of a comparison likewise. See [the decision](../../decisions/operand-types.md).

A model tester then found that the `previous` of a `SUBSTRING` had lost its type, so an upper-case literal no longer matched it; that is fixed. It also showed that a stored
`SUBSTRING` of an upper-case uuid has both spellings for one window size after the finalization. The state has only that text, so the changelog gives it as an upgrade step.

**uuid-substring-upgrade** is that remainder, and is open.

| attempt | outcome |
|---|---|
| a job from before the finalization keeps the written spelling in its keys and aggregated values | built in `RuleProjection`. The expected failure passed, but this bug then stays for the lifetime of such a job instead of one window, also in stages that are added later. Rejected |
| convert the stored text | impossible in general: the first 8 characters of `{E621E1F8-...}` lack one digit of the canonical ones |
| replace the stage at the finalization, and compute it from retained input by the new rules | not built, and the only right one. It needs rules for each stage in the workers and in `verify`, and a replacement is refused while a job reads the topic or input is deleted |

**Tests.** `ValueMeaningTest.avroUuidHasOneMeaningInEverySpelling` and `OperandRecountTest`.

**Why no change of the spelling alone can fix it.** The state has only the substring. The first 8 characters of `{E621E1F8-...}` and of `{E621E1F9-...}` are one stored key, and two canonical ones.
So no conversion of state gives the new rule's counts, at any switch time. Keeping the former rule for the windows that contain earlier records needs each record under both keys for one window size.
That is a second stage with rules of its own, which is the last row of the table, and a new design.
