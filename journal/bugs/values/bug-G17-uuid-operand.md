# G17: an upper-case uuid differed from its own `previous`

**Found by** a model tester: 9 false alerts in 10 events with one device.

**Cause.** The decoder gave a field two readings. Its key was normalized, and its operand was the text as written. So `a = b`, literals, `LIKE` and a key `SUBSTRING(a, ...)` depended on the spelling too.

**Fix.** An expression reads a `uuid` through `AvroKeyReader`, as a key does, and converts the other operand of a comparison likewise. See [the decision](../../decisions/operand-types.md).

A model tester then found that the `previous` of a `SUBSTRING` had lost its type, so an upper-case literal no longer matched it; that is fixed. It also showed that a stored
`SUBSTRING` of an upper-case uuid has both spellings for one window size after the finalization. The state has only that text, so the changelog gives it as an upgrade step.

**Tests.** `ValueMeaningTest.avroUuidHasOneMeaningInEverySpelling` and `OperandRecountTest`.
