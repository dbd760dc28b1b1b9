# Recovery: standby copies or a scattered restore

**Problem.** A group fails as a unit, so the slowest member's restore is everyone's stall, and the goal is 1 s. A key group holds about 1M ids
at 150 workers, and 4.7M at 16. Applying an id takes 160 to 200 ns, so one large key group alone takes most of the second, and its
12,000 to 30,000 changelog batches are scattered reads that may miss the page cache.

**Except in the section on 16 workers, all figures below are from a 32-core host that other work kept at a load average of 35 to 240**, with the log in tmpfs unless stated.
They compare options; they are not the engine's floor.

## The two designs

Four workers and a spare, one log node, 170,000 events/s with a retention of 100 s: 4.2M ids per worker. Both variants ran at the same time on
6 cores each, twice, with the cores swapped and two kills per run. These runs were not recounted.

```sh
benchmarks/run --workers 5 --parallelism 4 --slots 4 --max-parallelism 4 --partitions 8 --log-nodes 1 --coordinators 1 \
  --rate 170000 --seconds 150 --warm-up 70 --retention 100s --topic-retention 20s --recount none \
  --fault kill:worker@102+2 --fault kill:worker-2@143 \
  --cluster-options='--worker-heap 1500m --data-loops 1 --jvm-option=-Dgangway.standbyCopies=false'
```

| | scattered restore | standby copies (chosen) |
|---|---|---|
| stall in ms, key groups of 4.2M ids | 2880, 2115, 1872, 1453 | 497, 302, 315, 153 |
| stall in ms, key groups of 1M ids (`--max-parallelism 16`) | 3198, 1127, 4215, 3641 | 339, 208, 357, **2685** |
| restore phase in ms, all eight kills | 755 to 2001 | 0 to 67 |
| worker CPU in µs per event, four runs | 5.53, 5.46, 5.10, 5.01 | 6.66, 6.65, 6.16, 5.66 |
| log CPU in µs per event | 2.93, 3.12, 3.14, 2.77 | 3.03, 3.23, 3.27, 2.75 |
| state | 1.1 GB | 2.1 GB |

Copies cost 13 to 22% more worker CPU and twice the memory, and they are the only variant that met the goal. So they are the default, and
`-Dgangway.standbyCopies=false` turns them off. The restore stays as the fallback, since copies give way when memory is short.

- The 2685 ms was a second kill, 41 s after the first, at a load average of 236. The ids had copies, but the windows took 2288 ms, probably
  because their copies, which load last, were not yet complete.
- With 1M ids per key group the restore should have been four times faster, and was not: three survivors shared 12 key groups, where 150
  workers would restore one each. This row overstates the cost at 150 workers.
- A profile of one restore showed no hot spot, and the thread had a CPU for only part of the time. On an idle host the restore is faster.
- While copies were loading again on the most overloaded host, the worst one-second P99 was 440 to 510 ms, against 280 to 310 ms without copies.
  In the other runs the difference was within the noise.
- With a 256 MiB heap, in which state fitted once but not twice, the job kept running and its rows were exact.

Standbys are part of the committed placement. Workers do not report whether they hold a copy: a standby without one is as good a receiver as
any, because standbys are scattered. So there is no message, and nothing that a new coordinator must learn.

## The two designs on 16 workers

Several hosts, 2M events/s, 37M ids per worker, commit `c79a22f`; [release-0.2.0-hosts.md](../measurements/release-0.2.0-hosts.md#standby-copies-on-16-workers) has the method. One exact run had
three kills with copies, a restart of all workers without them, and three more kills. So the variants did not alternate.

| | standby copies (default) | restore from the changelog |
|---|---|---|
| stall after a worker's kill, in s | 1.20, 0.77, 0.91 | 5.00, 5.37, 3.62 |
| drain time, in s | 2, 2, none | 9, 8, 5 |
| state | 33.5 GiB | 22.3 GiB |
| worker CPU | 6.5 cores, or 3.2 µs per event | 6.4 cores |

With copies the restore phase took 26 to 58 ms, and the first commit 360 to 445 ms. In the fastest kill without them, the ids took 2.1 s and the windows 1.3 s more.

Since standbys only store entries, they cost half as much memory again instead of twice as much, and their CPU no longer shows. The figure without copies comes from samples between its kills, so it
may include some recovery work. Copies stay the default. On 150 workers, only the variant with copies was measured on this code.

## The other phases

With copies, in ms, over the eight kills above: detection 42 to 101, planning 4 to 20, prepare 21 to 81, first commit 47 to 267, fence 4 to 21.
Detection of a kill is mostly the time until the kernel closes the dead process's sockets, plus the age of the last commit.

These changes were made together, and none was measured by itself:

| change | reason |
|---|---|
| a spare worker runs a sample of the input first | otherwise its first epochs are interpreted while the group waits. A synthetic job at startup would cost every worker CPU, and might compile the wrong decoder |
| survivors keep their member indexes | in host order, one loss shifts every later index, and with it nearly every grid peer |
| a restore requests the next response before it applies one | reading and applying alternated |
| ids are restored before windows | the whole group waits for ids |
| `-XDstringConcat=inline` | each concatenation in a log line of the restart was linked at its first use |
| no generated `equals` in a prepare | a profile put a third of the samples of a first prepare, or half of the data loop's, in linking two of them |

## Planned moves

From the last old commit to the first new one, drains, growing back and rebalancing took 59 to 215 ms in 19 moves. Moves off
a slow worker took up to 372 ms, which includes its own delay. One move back to a worker that was still slow took 1.5 s. Consumers saw 82 and 136 ms
for a worker's drain and removal, and once 365 ms for growing back. Draining a log node or the active coordinator stalled consumers for 400 to 840 ms,
which misses the goal of 250 ms; after a log leader change the watermark itself waits 250 ms.

Preloading 4.2M ids with their windows onto a loop with tasks took 21 to 23 s. Full-size responses for an idle loop did not shorten that: a spare that
has taken over already runs a source. The preload timeout went from 2 to 10 minutes, as 37M ids might have exceeded it.

## Other faults

Every run in this table was recounted and exact, except the last.

| fault | result |
|---|---|
| a paused worker | stall 890 ms |
| the active coordinator killed; a log leader killed | stall 285 ms; 494 ms |
| all workers paused for 15 s at 120,000 events/s | first commit 1 s after they resumed, caught up after 4.8 s |
| all workers killed, 12M ids | stall 9.1 s: 3.1 s to start the processes, 2.4 s to the first commit, 3.8 s for windows |
| a worker killed every 15 s | excluded at the third kill |
| one of 25 workers stopped for 250 of every 280 ms | moved out after 14 s, with one restart |
| 300,000 events/s with 12 nodes on 2 cores and a shared disk | latency reached 75 s; no exclusion, leader change or restart |

## What failed

- **A slow worker was never moved out.** The detector preferred a member that said it waited for nobody, but a worker that is mostly stopped
  has out-of-date progress. It now counts whom the others wait for. With an exclusion of 10 s the worker then came back and slowed the job
  again, so the first exclusion for slowness is 40 s.
- **A slow shared disk moved log leaders.** A successor had only to be not stalled at that instant, and on a shared disk the nodes stall in
  turn. It must now have been quick during the leader's whole stall.
- **Every job update discarded all state**, although no update changes an existing stage. The profile of the prepare led to it.

## A faster preload

One key group with 4.2M ids and its windows, onto a loop whose own tasks take 150,000 events/s. Times are from the start of `node drain`, which itself takes about 1 s. Each is one run on a busy host, and the operators
changed between them.

| variant | time | P99 per second in ms: before, and the worst while loading |
|---|---|---|
| one response of 128 KiB at a time, then a pause of twice the work | 19.9 s | about 130, 146 |
| the next 256 KiB requested first, slices of 64 KiB, a pause equal to the work (chosen for a loop with tasks) | 15.0 s | about 160, 226 |
| slices of 0.5 ms and no pause (chosen for a loop without tasks) | 11.3 s | about 165, 303 |

So it is not several times faster. The guess was that round trips dominate; the time is mostly the operators' work, and without a pause that work delays the tasks. Slices now always follow the measured work, since
a byte of a window batch costs many times more than a byte of an id.
