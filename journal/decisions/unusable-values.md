# Unusable values, absent fields and ambiguous points

**Problem.** A rule that could not read its value selected nothing or summed to 0, without a trace. Three causes were behind the reports:

| input | cause |
|---|---|
| `amount > 100` on Base64, `inf` or `n/a` | a comparison with another type was unknown, like one with null. Only aggregates and `include` reported |
| `field: amount * amount`, or any misspelled name, in a JSON job | without a schema, an absent field is a valid null |
| `1.250` in a CSV file with semicolons | the cell is a valid number in both readings, so no check of a single cell can refuse it |

## Conditions

Results stay as they were, since a replay must give the rows that it gave. The evaluator also lists the unusable values, and they become `invalid_value` rows.

| which values are reported | verdict |
|---|---|
| every one that the evaluation meets | depends on the order of operands, because `AND` and `OR` stop early |
| only if the whole condition is unknown | misses `a * 2 IS NULL`, and `flag` on `"Y"`, which is false and not unknown |
| all, unless an operand without an unusable value decides the junction | chosen: independent of order, and the verifier derives it from another tree shape |

A number that is compared with the text `'n/a'` stays unknown. False would be more useful, but would change rows of running jobs. It is reported instead.

The new rows also appear when stored input is replayed. If 0.5.0 was stopped between two appends that split one millisecond of an exceptions partition, which takes
an oversized range, a new row of that millisecond can shift that position by one. No count or unique row is affected. This was reasoned, and not reproduced.

## Absent fields

Refusing a field name with an operator was rejected: `Amount - EUR` is a real column name, and a refusal finds no misspelled name. The source keeps
the list of fields without a value so far, which is empty after the first events. Each member sends it with its epoch report.

The first plan was to send it with the metrics. Those end with the attempt, so a finished backfill would have shown nothing, and every restart would
have listed each rare field again. The commit stores one flag per field instead.

## CSV

Each promise of the manual's table was run against the command. Two were false:

- `1001.0` as a key gave exit code 2 only if the column also had `1001`. A data frame with one missing key writes all of them with `.0`, and they became text keys.
- `a > b` on `n/a` and `5` compared text, and was true.

A point is ambiguous only for a whole column, so `ColumnNotations` decides after the last row. Refusing `1.250` with every delimiter was rejected, since
ordinary files have coordinates and three-decimal currencies. With commas, the column must contradict fixed-width decimals.

**Tests.** `RunCommandTest` (19 cases failed before the change), `ConditionTest`, `RuleRecountTest`, `RecordClassesTest`.
