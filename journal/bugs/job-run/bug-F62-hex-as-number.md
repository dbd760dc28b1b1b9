# F62: `topic produce` stored a hexadecimal string as a double

**Found by** a model tester, with the union `["null", "double", "bytes"]` and the string `"3648"`.

**Cause.** For a string, numeric and binary branches had the same rank, so the first in the schema won.

**Fix.** `bytes` and `fixed` rank first.

**Test.** `ValueCodecTest.hexadecimalStringIsBytesAlthoughANumberPrecedesItInTheUnion`.
