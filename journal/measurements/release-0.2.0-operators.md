# Measurements up to release 0.2.0: the operators

"Current" means release 0.2.0, whose rows waited for a global commit. [Performance](../../docs/performance.md) has today's figures.

The CPU time of one data loop's operators per input event: decoding, routing, deduplication, two window stages, and encoding all rows and
changelogs. The network, the log client and the garbage collector's threads are not included.

```
benchmarks/jmh/run                                   # everything, about 4 minutes
benchmarks/jmh/run runBarrier -p options=JSON+ZSTD -p eventsPerMs=30 -p keyGroupCount=4
benchmarks/jmh/run runBarrier -p options=COLD_CACHES+STANDBY -p eventsPerMs=13 -p keyGroupCount=4 -jvmArgsAppend -XX:TieredStopAtLevel=1
```

Read the `cpu.*` results, which are thread CPU time. `Workload.Option` lists the options.

All figures are from a 2.6 GHz AMD EPYC VM with OpenJDK 17, G1 and huge pages. **The VM's speed varies by 50% from minute to minute**, even on otherwise
idle cores. So the variants of one comparison ran the JMH workload alternately in one JVM. Compare rates, not times of different tables; differences under
10% are noise.

## Standard load

Full 60 s windows, 60 s of retention, a barrier every 25 ms. Nanoseconds per event. Each row is one run, and the range covers the thirds of all runs.

| member | source | deduplicate | cards | merchants | total | range |
|---|---|---|---|---|---|---|
| one of 16: 125K events/s, 16 key groups | 125 | 267 | 268 | 119 | 779 | 630 to 1,260 |
| one of 150: 13K events/s, 4 key groups, cold caches | 194 | 402 | 404 | 207 | 1,207 | 1,110 to 1,290 |
| the same with only the C1 compiler, as when 150 workers share a host | 282 | 555 | 526 | 262 | 1,625 | 1,090 to 1,900 |
| restore from the changelog, one of 16 | | 49 | 136 | 42 | 228 | 205 to 245 |
| promotion of a [standby](../../docs/architecture.md#standby-copies) that only stores its entries | | 29 | 141 | 42 | 212 | 190 to 225 |

The goal of 600 ns is missed. About a third of the time is spent waiting for cache misses in the state tables, and the rest is spread evenly.
With C1 and cold caches, each key group adds about 15 µs per epoch.

| | owner | standby that only stores | indexed standby |
|---|---|---|---|
| CPU time, as a share of the owner's | 1 | 0.03 | 0.38 |
| bytes per retained id | 34.4 | 18.4 | 34.6 |
| bytes per event in the card window | 21.0 | 6.6 | 21.0 |
| bytes per event in the merchant window | 4.7 | 2.9 | 4.7 |

Rows and changelogs take 103.5 bytes per event, and 314 if it is late.

## Other workloads

30K events/s and 4 key groups. The rate is relative to the standard load in the same JVM, which took 870 to 1,000 ns per event.

| workload | rate | rate with C1, 13K events/s |
|---|---|---|
| UUID strings as ids | 0.96 | |
| 19-character cards | 0.89 | |
| both | 0.82 | 0.81 |
| JSON | 0.69 | 0.63 |
| `every_window`, 10 s slide | 0.86 | 1.04 |
| backfill, 4 MiB epochs | 1.04 | 1.05 |
| Snappy, LZ4, zstd; 25 records per batch | 1.00, 0.89, 0.85 | |
| gzip, 25 records per batch; most of the difference is inside zlib | 0.67 | 0.74 |
| one card with half of the events | 1.14 | |
| no deduplication | 1.38 | |
| every event is 3 s late (another JVM) | about 0.5 | about 0.45 |

## Growth

| workload | rate | bytes per id | bytes per event in the card window |
|---|---|---|---|
| standard | 1 | 34.7 | 21.0 |
| ten times the cards | 0.89 | 34.7 | 41.6, as most events have a key of their own |
| ten times the retention | 0.94 | 33.5 | 21.0 |
| ten times the window sizes | 1.05 | 34.8 | 9.5, as more events share a key |
