# F60: `count_distinct` counted `1001`, `1001.0` and `NULL` apart

**Found by** a model tester.

**Cause and fix** are those of [F57](bug-F57-csv-decimals.md). The column of a `count_distinct` now has the checks of a key. The tests are the same.
