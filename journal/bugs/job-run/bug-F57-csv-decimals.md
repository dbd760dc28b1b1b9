# F57: `job run` compared CSV decimals as text

**Found by** a model tester: `amount > credit_limit` lost 587 of 1,301 rows, and added 309.

**Cause.** CSV has no types. For a JSON job every cell but a small integer became a string, and only keys and the event time were checked. F58 to F60 are the same omission.

**Fix.** `ColumnUses` finds how the rules read each column. A cell that is compared with another column becomes a JSON number or boolean if it is one. A cell that a condition would misread ends the run, with its line and column.
The markers of an absent value apply to every column that a rule reads, unless a condition names that very text.

Typing every cell was rejected: it would change codes such as `1.10` or `1e5` in unique rows and included fields. A cell without a digit, such as `unknown`, stays text, as it would be in JSON Lines.

**Tests.** `RunCommandTest.csvCellsHaveTheTypeThatARuleReads` and `refusesCsvCellThatARuleWouldMisread`.
