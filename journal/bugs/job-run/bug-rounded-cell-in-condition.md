# A condition silently misread a number that a spreadsheet had rounded

**Found by** a model tester: `pan IN ('4111111111111111')` missed `4.11111E+15`, and `mcc = '5411'` missed `5,411`.

**Cause.** Only keys and the event time were checked for scientific notation.

**Fix.** So is every column that a rule reads, since a difference of times or an hour is as wrong as an equality. There the exponent must be at least 11, so `1.25E+01` stays an amount. An Avro `float` or `double` is exempt.

**Test.** `RunCommandTest.refusesCsvCellThatARuleWouldMisread`.
