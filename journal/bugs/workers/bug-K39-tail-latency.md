# K39: P99 misses the promised 250 ms (open)

**Found** by `benchmarks/run`, and on separate hosts.

**How it shows.** P99 exceeds 250 ms at 2M events/s on shared hosts that lose cores to their neighbours, and at 1M events/s with three replicas on one disk. Moves off such hosts restart the job about every 30 s, and only some of them lower P99.

**Cause.** Every row waits for every worker and input shard, so for the slowest host. See the runs [at full size](../../measurements/full-size-0.7.0.md), and those [on one disk](../../measurements/disk-tail.md).
