# `country < '41'` was refused as numeric in CSV

**Found by** a model tester, as a lead.

**Cause.** Each word that was ordered against a numeric operand counted as a marker such as `n/a`, even in a column without a number.

**Fix.** Beside a quoted literal, the whole column decides (`ColumnNotations`). Words alone compare as text. Words among numbers are still refused, with a message that says so.

**Test.** The cases `a < '41'` and `a > '100'` of `RunCommandTest`.
