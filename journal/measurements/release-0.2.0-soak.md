# Measurements up to release 0.2.0: soak runs

"Current" means release 0.2.0, whose rows waited for a global commit. [Performance](../../docs/performance.md) has today's figures.

Two runs of two hours, with changing cards, a short retention and regular faults, were exact. P99, state, disk, descriptors and coordinator data stayed flat, and every node's RSS levelled off.
Nothing here covers days.

## Method

Commit `da9be78`, which precedes the current flush rules of job shards. For each run, one AMD EPYC VM with 8 cores, 32 GiB and OpenJDK 17 ran 4 workers, 3 log nodes, 3 coordinators, the load and the recount. It was about 70% busy.

```sh
benchmarks/run --workers 4 --rate 50000 --partitions 24 --seconds 7260 --warm-up 30 --retention 30s --topic-retention 120s --recount-heap 5g \
  --cluster-options='--worker-heap 640m --log-heap 1g' --load-options='--new-cards-per-second 5000 --duplicate-delay 20s --seed 6003' \
  --fault kill:worker@600+6 --fault kill:log-leader@1200+6 ... --output soak
benchmarks/sample-resources CLUSTER_DIRECTORY > samples.jsonl
```

The second run has `--rate 20000 --partitions 72` and seed 6004, so its producers are [steady, with gaps in single partitions](../../docs/semantics.md#steady-producers). The 11 faults, one every 10 minutes, cycle through killing a worker,
a log leader and the active coordinator, and pausing a worker and a log leader, each for 6 s.

## Results

| | 50,000 events/s | 20,000 events/s |
|---|---|---|
| events, verdict | 363M, exact | 145M, exact |
| late | 0.0008% | 0.0045% |
| P50, P99, P99.9 of the unique rows, faults included, in ms | 104, 171, 351 | 111, 169, 285 |
| longest stall; longest catch-up | 1.17 s; 1.6 s | 1.10 s; 2.4 s |
| job restarts | 10: five worker faults and five returns | the same |

P99 below is that of the median second's unique rows. The other figures are the highest of any node of a role, from samples taken once a minute. Sizes are in MiB, and triples are worker, log node and coordinator.

| events/s | minutes | P99 (ms) | RSS | job state | log disk | coordinator data | descriptors |
|---|---|---|---|---|---|---|---|
| 50K | 0 to 20 | 153 | 642; 1,334; 478 | 463 | 1,716 | 11 | 77; 189; 103 |
| 50K | 20 to 40 | 126 | 660; 1,344; 498 | 463 | 1,791 | 9 | 77; 186; 104 |
| 50K | 40 to 60 | 120 | 714; 1,387; 563 | 463 | 1,811 | 11 | 80; 185; 104 |
| 50K | 60 to 80 | 122 | 714; 1,387; 571 | 466 | 1,744 | 11 | 80; 188; 103 |
| 50K | 80 to 100 | 125 | 714; 1,359; 560 | 466 | 1,781 | 11 | 83; 186; 104 |
| 50K | 100 to 120 | 116 | 714; 1,368; 569 | 463 | 1,823 | 9 | 83; 189; 104 |
| 20K | 0 to 20 | 133 | 503; 1,322; 488 | 208 | 1,121 | 24 | 80; 189; 104 |
| 20K | 20 to 40 | 123 | 580; 1,321; 567 | 208 | 1,173 | 22 | 80; 184; 138 |
| 20K | 40 to 60 | 124 | 677; 1,346; 570 | 207 | 1,138 | 24 | 83; 189; 104 |
| 20K | 60 to 80 | 122 | 712; 1,354; 572 | 206 | 1,188 | 25 | 77; 184; 104 |
| 20K | 80 to 100 | 128 | 712; 1,335; 575 | 206 | 1,162 | 21 | 80; 184; 104 |
| 20K | 100 to 120 | 130 | 712; 1,336; 580 | 206 | 1,121 | 23 | 80; 183; 104 |

A worker starts to mark its old generation only when that fills 75% of the heap ([conf/worker.jvm](../../conf/worker.jvm)). Its RSS therefore grows to about 75 MiB above the heap limit, and stays there. With a larger heap, that takes longer.
