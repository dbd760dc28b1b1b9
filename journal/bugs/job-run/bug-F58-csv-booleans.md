# F58: `job run` read the CSV cell `TRUE` as not true

**Found by** a model tester: all 900 card-present payments counted as not present.

**Cause and fix** are those of [F57](bug-F57-csv-decimals.md). In a column that is tested as a boolean, `true` and `false` count in any case, and other text, such as `Y` or `1`, ends the run. The tests are the same.
