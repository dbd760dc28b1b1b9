# What the fixes of wrong answers and of the log's memory cost the main job

Release 0.6.0 (`9a4c6b2e`) against `7d676584`, which has the read budgets, the bounded indexes, the watermark's reset points and the rules for values. They ran alternately on one 32-core AMD EPYC VM, with the log in memory:

```sh
benchmarks/run --workers 8 --rate 1000000 --seconds 36 --warm-up 16 --ramp 6 --drain 3 --recount deferred --data-parent /dev/shm
```

| pair | steal, cores | P99 in ms, 0.6.0 | P99, new | worker µs per event, 0.6.0 | new |
|---|---|---|---|---|---|
| 1 | 12.3 in the new run | no result within 200 s | 1,364 | | 4.20 |
| 2 | 3.1 and 2.4 | 136 | 133 | 3.61 | 3.49 |
| 3 | 0.3 and 0.1 | 116 | 117 | 3.15 | 3.18 |

All five finished runs were exact, with no late record. The host withheld many cores during the first pair. In the other two, the difference is smaller than that between pairs.
So two usable pairs show no cost; they say nothing about a log on disk, recovery times or 150 workers.

## The workers' budgets, holds and exclusions

The same command on a VM with at most 0.1 cores of steal, for `4d68ed0c` and `a610fd33`. The latter adds the loop's spill budget, the snapshots' buffers, the holds by node, the path checks and the producers' hold credit. All six runs were exact, with no late record.

| pair | P99 in ms, before | after | worker µs per event, before | after |
|---|---|---|---|---|
| 1 | 137 | 116 | 3.73 | 3.08 |
| 2 | 117 | 117 | 3.30 | 3.22 |
| 3 | 114 | 117 | 3.02 | 3.20 |
