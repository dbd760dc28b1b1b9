# F56: `where: amount > 10_000` validated, and matched nothing

**Found by** a model tester.

**Cause.** The SQL parser reads `10_000` and `10k` as column names. An absent field makes the comparison unknown.

**Fix.** A field name that begins with a digit needs backticks. Stored jobs keep their syntax trees.

**Test.** `RunCommandTest.refusesMistypedNumberInACondition`.
