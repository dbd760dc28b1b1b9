# G17: an upper-case uuid differed from its own `previous`

**Found by** a model tester: 9 false alerts in 10 events with one device.

**Cause.** The decoder gave a field two readings. Its key was normalized, and its operand was the text as written. So `a = b`, literals, `LIKE` and a key `SUBSTRING(a, ...)` depended on the spelling too.

**Fix.** An expression reads a `uuid` through `AvroKeyReader`, as a key does, and converts the other operand of a comparison likewise. See [the decision](../../decisions/operand-types.md).

**Tests.** `ValueMeaningTest.avroUuidHasOneMeaningInEverySpelling` and `OperandRecountTest`.
