# F61: CSV keys such as `5.5e+15` merged different cards

**Found by** a model tester.

**Cause.** The check for scientific notation knew only a spreadsheet's `E+`.

**Fix.** It takes either letter case, and with a fraction no plus sign. `1e5` stays a valid key, since hexadecimal ids look like that. With a plus sign in the exponent, up to three digits may precede the fraction, as in engineering notation. An event time is accepted if its mantissa has every digit.

**Test.** `RunCommandTest.refusesCsvCellThatARuleWouldMisread`.
