# G18: a comparison with `previous` missed changes between text and numbers

**Found by** a model tester: 3 alerts instead of 7 for a column of postcodes, in CSV and with JSON integers.

**Cause.** `previous` is a key as text, but an included integer was a number. Beside `SW1A 1AA` the comparison was unknown, and beside `02134` it was true. The source reports unusable values, and cannot know the
previous one.

**Fix.** That comparison is never unknown, and an equality compares keys (`TextResultOrder`). In CSV, a column that is compared with such a value keeps its text. A numeric cell that would stay text is refused if it is ordered against it, since `9.50` is above `12.50` and `099` above `0100` as text.

**Tests.** `ValueMeaningTest.valueDiffersFromItsPreviousExactlyIfTheirKeysDiffer`, `RunCommandTest.refusesToOrderCsvAmountsAgainstAPreviousThatIsText` and `OperandRecountTest`.
