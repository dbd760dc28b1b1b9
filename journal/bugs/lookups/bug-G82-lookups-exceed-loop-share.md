# G82: lookups took 90% of a data loop

**Found by** a model tester, with 36 results for each key.

**Cause.** Each query was charged 500 ns, whatever it cost.

**Fix.** A frame is charged its measured time, between 0.5 and 50 µs for each query. The upper bound keeps a collection's pause from stopping lookups for three times its length.

**Test.** `LookupResponderTest`.
