# Comparisons of CSV columns (partly open)

**Found by** a model tester who attacked the fix of F57.

**Fixed.** That fix made every cell that looks like a number one, so `17.4 <> 17.4.1` compared a number with text, and dropped the row. A cell now stays text if the cell that it is compared
with is text. Test: `RunCommandTest.csvCellsHaveTheTypeThatARuleReads`.

**Open.** `amount > '100'`, and amounts with a currency code, are still ordered as text; no fix was attempted. The versions `17.10` and `17.1` are equal, because nothing tells them from
amounts. Expected failure: `RunCommandTest.csvAmountsThatLookLikeTextAreOrderedAsNumbersOrRefused`.
