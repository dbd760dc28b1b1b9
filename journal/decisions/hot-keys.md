# Hot keys

**Problem.** Credits bound memory, but a full channel also stops the other keys on it, and an epoch that waits for a slow key group stops all keys.

There are two layers. Deduplication sums a key's events per slide before the second shuffle. And a window key group only has to append its input for the epoch to
commit; its rows may follow in later epochs.

`benchmarks/compare benchmarks/suites/hot-key-layers --repeats 1`, whose switches were removed after release 0.2.0: one card has half of 300,000 events/s, on 4 workers and 8 key groups. The host was
overloaded by other work (load average 60 to 100), which caused 5 to 22% late records and explains the P99 of the first row. Latency is in ms.

| variant | verdict | P99, all partitions | P99, other partitions | worker cores | worker RSS |
|---|---|---|---|---|---|
| combining | exact | 345 | 345 | 2.0 | 4.9 GiB |
| no combining | exact | 247 | 247 | 2.2 | 4.8 GiB |
| no combining, the hot key group limited to 6,000 entries or rows a second | exact | 133,247 | 300 | 1.9 | 4.7 GiB |

- **Combining alone** saves about a tenth of the workers' CPU here, and no latency that this host could show. At this rate the hot key's owner is not saturated
  without it. Its purpose is 2M events/s, where the owner would receive 1M records a second; that case was not measured without combining.
- **Lagging alone** keeps the other partitions at 300 ms while the hot one is over two minutes behind. Its rows were exact and in order.
  The key group needed about six times the load's duration, not the intended ten. The heaps were pre-touched, so RSS shows only that they did not overflow.

**What failed.** The first experiment slowed the hot merchant's key group, and nothing lagged. A window's input is summed per slide before it is appended, even
without combining, and emission cannot stop inside a slide. With a 100 ms slide, the smallest grant of work finished a whole slide.

**Not built.** Copies of one hot event id all travel to one key group. A source could drop only those with an equal effective time, since an earlier
copy may itself be a duplicate whose canonical copy is about to expire. With half of the traffic on one id, P99 did not rise.

## Late events of a hot key

Two overloaded runs with 150 workers ended with the job `FAILED`. Their reasons were not kept, but their generators were seconds behind, so nearly every event was late. Late events were never summed: each took 28 bytes
on its key's owner for the largest window size, or 670 MB for the hot merchant at 2M events/s.

| option | result |
|---|---|
| sum late events with equal effective and event times | reasoned only: a lagging producer spreads one millisecond's events over hundreds of such pairs |
| keep late entries only until their epoch commits, and sum by key and event time in the index that expires them (chosen) | a hot key takes memory per slide. Other late events take 8 bytes instead of 28, besides the index's 104 per slide. The changelog is unchanged |

The index searches only the eight newest sums of a slide, which finds a key that dominates its key group without a hash table. An undo adds -1.

```sh
benchmarks/run --workers 4 --partitions 24 --rate 300000 --seconds 55 --retention 10s --log-nodes 1 --coordinators 1 --cluster-options='--data-loops 1 --worker-heap 384m' \
  --load-options='--hot-merchant-share 0.8 --cards 100000 --merchants 10000 --disorder 5s --duplicate-delay 2s'
```

Before, this job failed for memory after 8.3M rows. Now all 16.5M events are exact, with 96% late and no restart. One run each.

## Skew in release 0.1.0

P99 in ms of `suites/hot-keys`, with the log in memory, on a host whose other work varied. The hot partition's 30 to 37% did not recur on a quieter host; no change was aimed at it.

| hot | at 20% | at 50% | without skew |
|---|---|---|---|
| merchant | 190 | 184 | 206 |
| card | 201 | 178 | 206 |
| event id | 115 | 108 | 102 |
| input partition | 133 | 140 | 102 |
