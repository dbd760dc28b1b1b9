# lossy-worker-lag: severe packet loss delayed a job without an exclusion (fixed)

**Found by** `RandomPathFaultsTest`, seed 1 (JUnit's invocation 2), which had passed at 97c46035.

**How it showed.** A host lost half of its packets to and from the log. The job stalled repeatedly, for up to 9.5 s, and lagged by 13.8 s after 55 s. Nothing was excluded.

**Cause.** An old gap. `PathMonitor` reported a path only if all 10 handshakes failed. At this loss a quarter of them completes, so 6% of the checks fail, and the checks of a stall become rarer as it lasts.
`StallDetector`'s timeout grows to four times the longest stall that the attempt has survived, up to 15 s, so it did not help either.
At 97c46035 the same seed stalled for 7.5 s before its restart. No bisection was made to find the commit that changed the seed's outcome.

**Fix.** From a stall's second round of checks, `PathMonitor` also reports a path on which fewer than 8 of 20 handshakes complete.
The coordinator's limit of 13 was not used, since it would fail about 40% of the checks at a loss of 20%, which [should cost no restart](../../decisions/saturation-and-failure.md).
With 8, the computed share is 1%. `benchmarks/packet-loss` was not rerun.

Longest stall in ms, for seeds with packet loss:

| seed | 1 | 3 | 4 | 17 | 20 | 21 | 25 | 38 | 39 |
|---|---|---|---|---|---|---|---|---|---|
| 97c46035 | 7,500 | 4,000 | 3,000 | 1,000 | 5,500 | 2,000 | 1,000 | 250 | 2,500 |
| before the fix | 9,500 | 4,000 | 2,000 | 1,000 | 5,500 | 3,750 | 1,000 | 250 | 1,250 |
| with the fix | 1,750 | 1,750 | 1,250 | 1,500 | 1,750 | 750 | 1,000 | 250 | 2,000 |

**Test.** `RandomPathFaultsTest`, unchanged.
