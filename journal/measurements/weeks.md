# Running for weeks

## Problem

In a steady run of 23 minutes, the heap after young collections grew linearly: from 200 to 324 MiB in a worker, and from 31 to 104 in the active coordinator. No run had been longer than two hours,
and none had crossed a limit of 32 bits.

## Soak

`benchmarks/soak` ran the main job at 200,000 events/s on 4 workers, with 10M cards, a `retention` of 3 minutes and `max_out_of_orderness: 500ms`, on 7 cores of a shared host.
**No run reached the 90 minutes that were planned.** The first ended after 43 minutes, because the script did not expect a status without an active coordinator while other programs starved the host.
Its live recount had compared 1.16 billion rows without a violation. The second, at `34a4ed76` with the fix below, is below: the nodes that were never killed, from minute 14 to minute 56, with 28 faults in all.

| node | live heap, MiB | RSS, MiB | descriptors | threads | disk, MiB |
|---|---|---|---|---|---|
| active coordinator | a sawtooth from 25 to 43 | 337 to 373 | 111 to 112 | 53 to 56 | a sawtooth from 4 to 18 |
| log node | 76 to 77 | 834 to 934 | 198 to 208 | 49 to 51 | 3,795 to 3,995 |
| worker | 846 to 930 | 2,265 to 2,761 | 95 to 98 | 25 | 0 |

- After 58 minutes, it upgraded to the next release under load, in 97 s. The verdict was `EXACT`, with no late record and 403,570 compared lookups. The longest stall was 2.5 s. The active coordinator failed over only in the upgrade.
  The printed catch-up time means nothing here, since its limit of 250 ms is below `max_out_of_orderness`.
- The coordinator's growth was the Raft log between two snapshots. The worker's heap moves in steps, with its standby copies.
- Between faults, a worker's heap still grows by about 0.2 MiB and 400 arrays a minute. In a heap dump, those arrays belonged to `RecentAnswers` and to the free lists of `BufferPool`. Both have limits, which the run did not reach.
- **RSS is not shown to be flat.** It rose by 11%, 12% and 22%, mostly in steps at faults. The worker's stays within its heap of 3 GiB. The native memory of the other two was not examined.
- The metadata grew from 16 to 22 KB with the histories of restarts and incidents, and not after minute 46.

The first run found that a job stayed uneven for good after one kill: 6, 4, 2 and 4 tasks, and heaps of 1,400 and 245 MiB. The lost pipeline had been divided for lack of slots, and the balancing move
took only whole ones (`TaskLayout`). With the fix, every worker had 4 tasks at the end of the second run.

## Counters

The source was searched for narrowing casts, packed fields, and `int` fields that only grow. Rates are for 2M events/s in 150 partitions. No counter overflows in four weeks.

| counter | width | reaches its limit after | then | checked by |
|---|---|---|---|---|
| offsets | 64 bits; 50 in the canonical order, 46 in the verifier | 2^31 in 1.9 days; 2^50 in 17 years and 2^46 in 407 days, if one partition has all events | the verifier reports an error | the seeds below |
| a producer's sequence | 31 bits | 1.9 days for a single producer | wraps, as in Kafka | `ProducerTest` |
| positions in a shard | 64 bits | 2^32 in 90 s at 50 MB/s | | the soak |
| positions of ids | 35 bits, relative | hours to days, by the number of key groups | the index takes a new base | `IdSetTest` |
| relative times of window entries and step counts | 32 bits | 25 days | a new chunk or base | `WeeksTest`, `LongStateTest` |
| a silence in a fault report | 27 bits | 37 hours | saturates, far above every timeout | reading only |
| epochs | 64 bits | 2^31 in 248 days at 100/s | | reading only: 0 means "none", so they cannot start high |
| attempts, leader epochs, topology versions | 64 bits; 35 for a leader epoch in a term; 31 in Kafka's metadata | 68 years at 1/s | Kafka's value saturates | the seeds below |
| elections within a leader epoch | 28 bits | 8 years at 1/s | | reading only |
| evicted producers of a shard | a Bloom filter of 2^18 bits that is never cleared | 19% false positives after 56,000 producers | such a producer may start at any sequence, as in Kafka. Even with a full filter, its batch [overtakes no refused one](../bugs/kafka-clients/bug-evicted-producer-loses-records.md). It only gets no `OUT_OF_ORDER_SEQUENCE_NUMBER` after an accepted loss of all its batches | reading only |

In a temporary copy, every partition began at offset 2^31 - 40 through the offset floor, and attempts, topology versions and leader epochs began at most 8 below 2^31.
Seeds 1 to 40 passed, with 797 faults and 858,899 records.

## Simulated weeks

`WeeksTest` runs 15 rounds of traffic with a kill, and advances all clocks by four days after each. Its ids and window last 26 days, and its first nodes never restart. The rows equal the recount.

| way to pass the time | outcome |
|---|---|
| simulate every second of an idle job | abandoned: 13 minutes of CPU did not finish the first day |
| pause all hosts | 376 s for 60 days, since the models of Raft and of the consumers keep ticking |
| **skip the time** | 16 s. It crosses 2^31 and 2^32 ms, but shows no growth that depends on the number of epochs |
