# F65: `verify` said MISMATCH for fractional event times

**Found by** a model tester, with times from Python's `time.time() * 1000`.

**Cause.** The verifier read a time only from an integer or ISO text.

**Fix.** It accepts a fraction and an exponent, and rounds down.

**Test.** `JobOptionsRecountTest.fractionalEventTimeIsRoundedDown`.
