# lookup-latency: lookups miss their P99 of 2 ms (open)

**Found** by `benchmarks/lookups`.

**How it shows.** At 100,000 lookups/s, P99 is 4.3 to 4.7 ms instead of 2, where Valkey's is 3, and about 20 ms in a worker's first 12 s.

[The decision](../../decisions/lookups.md#measurements) has the runs and the attempts.
