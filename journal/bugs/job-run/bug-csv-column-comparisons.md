# Comparisons of CSV columns

**Found by** a model tester who attacked the fix of F57. `17.4 <> 17.4.1` dropped its row; `amount > '100'` and `99.50 EUR > 100.00 EUR` were ordered as text; and the versions `17.10` and `17.1` were equal.
Reading the code showed one more: an integer cell was always a number, so `code <> 'A1'` dropped the code `51`.

**Cause.** A cell's type came from its column's uses, and nothing checked a comparison's two actual operands.

**Fix.** `ComparedCells` sees both. A numeric cell is a string if it is compared with text, and otherwise a number. The run ends with exit code 2 if amounts would still be ordered as text with another
result, or if an equality meets two spellings of one number. Nothing tells the versions `17.10` and `17.1` from amounts, so only a refusal is right for both.

**Cost.** `a = b` over `12.5` and `12.50` is refused too; `a - b = 0` compares them. The test rows that expected them to be equal now use that form.

**What failed.** The first fix kept only decimals as text beside text, and missed integers and string literals. Another model tester found that it also made
a compared key such as `1200.10` a number, and so invalid in every stage. A key now becomes a number only if it is an integer.

**Tests.** `RunCommandTest.csvCellsHaveTheTypeThatARuleReads` and `refusesCsvCellThatARuleWouldMisread`.
