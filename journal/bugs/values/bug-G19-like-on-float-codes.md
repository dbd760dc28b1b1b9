# G19: `LIKE` missed a CSV code that was exported as `6011.0`

**Found by** a model tester: no alert instead of 3, and no warning.

**Cause.** `ColumnUses` marked the operand of `SUBSTRING` as exact text, but not that of `LIKE`, nor a column that is equated with a `SUBSTRING` or a previous value.

**Fix.** All of them are `Use.SPELLING`, so a column of such integers is refused. The mark no longer makes a cell `NULL` absent if a condition names it.
Thousands separators had the same effect: `SUBSTRING` of the card `4,111,111,111,111,111` gave `4,111,`. They are refused too; as a plain key such a cell stays text.

**Test.** `ValueMeaningTest.integersOfADataFrameGiveTheSameRowsOrAreRefused` tries every use of a text.
