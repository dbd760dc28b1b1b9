# A condition with `prior` or `//` meant something else

**Found by** a model tester. `prior - balance > 100` was stored as `0 - balance > 100`, and counted 0 events instead of 8. `balance // 100 > 2` was stored as `balance = 'true'`.

**Cause.** JSqlParser knows several dialects. It records Oracle's `PRIOR` and `(+)` as flags of a comparison, which the conversion ignored, and takes `//` for a comment.

**Fix.** All three are refused by their tokens. A first fix checked the flags, but another model tester showed that the parser sets none in parentheses, `IN` or `BETWEEN`. The manual already demands backticks for keywords. The tester tried every keyword in 13 positions, and found no other.

**Test.** `RunCommandTest.refusesSyntaxOfOtherSqlDialects` fails without the fix.
