# Draining a backlog

**Problem.** On 150 workers, a backlog of 30M events drained in 14 to 17 s, where the goal is 10 s. The first commit was also the largest phase of most restarts.

**Method.** A third of the large cluster, with the same load per host: 50 workers on 5 hosts, 6 log hosts, 667,000 events/s, and the large group's epoch size of 1 MiB per member. An experimental build read
its settings from a file, so one run covered several variants. Nothing was recounted.

## The rate

All workers were paused for 12 s, once for each variant.

| variant | first commit, ms | catch-up after they resume, s |
|---|---|---|
| as released (kept) | 712 | 8.9 |
| each barrier in flight may release another MiB, with four epochs of read-ahead | 815 | 7.5 |
| the same, with fetches of 1 MiB instead of 512 KiB | 1,284 | 7.9 |
| epochs of 4 MiB | 1,862 | 12.1 |

**Wrong guess:** barriers that overlap release nothing new, so the pipeline would be mostly empty. It was full. An epoch's append took 709 ms at the median and its fetch 8 ms, while the data loops were at most 28% busy.
The limit is the path through the slowest log hosts. Two of them lost 1 to 1.7 cores to steal; the log's event loops were at most 43% busy, and the network tunnel's main thread 51 to 75%. Whether the tunnel or the disk
was the limit there was not separated. The second and third rows ran after one of those hosts had been excluded, so their difference from the first is no evidence of a gain.

## The first commit

A first epoch that holds the whole backlog shows nothing until all of it is synced. `SlowStart` begins at a sixteenth of the epoch size, and doubles with each advance of the job's watermark.

On that cluster, with alternating kills and much steal, the first commit took 261, 260 and 232 ms without it, and 149, 176 and 162 ms with it. On one host, `023716b` and `85fee3c` ran alternately, and all six runs were exact:

```sh
benchmarks/run --workers 12 --rate 600000 --partitions 48 --ramp 6 --seconds 52 --warm-up 12 --data-parent /dev/shm \
  --fault kill:coordinator-leader@20 --fault pause:worker-2@27 --fault kill:worker-5@34 --fault pause:all-workers@41+3
```

| stall in ms | before | after |
|---|---|---|
| worker killed | 382, 280, 317 | 405, 235, 225 |
| worker paused | 1,235, 1,091, 1,067 | 1,046, 955, 919 |
| all workers paused for 3 s | 3,568, 3,453, 3,344 | 3,421, 3,312, 3,224 |
| active coordinator killed; too short to reset the limit | 474, 329, 245 | 533, 304, 339 |

The first pair lost 6 to 7 cores to steal. In the other two, catch-up differed by at most 150 ms, mostly for the better.

## Other findings of the trace

A watchdog recorded the stack of every event loop that was blocked for 25 ms.

- Between faults, the hosts without steal had few such blocks, mostly of 35 to 50 ms in the allocation of a direct buffer. The slow requests went to the hosts with steal.
- A worker's first prepare takes up to 80 ms, much of it in positioning window cursors. Indexing a promoted key group takes 30 to 80 ms of the first epoch. Starting that at `Start` would save an estimated 40 ms, and was not built.
- About 2, 4 and 6 s after one kill, all traffic of the dead worker's host stopped for 100 ms, with no loop blocked. Such peaks extend the catch-up from 1 s to over 4 s. The first guess was the loading of new standby copies,
  but that begins only after 3 s, and fetches of 64 KiB did not remove the peaks. The period suggests that the guest returns the freed memory to its hypervisor; that was not confirmed.

## After 0.3.0: the rows of one topic trailed, and a backlog looked like slow nodes

**Problem.** Under overload the card rows trailed by 46 s and the others by 21 s. On 150 hosts a backlog of 30M events took 16 s for merchant rows and 30 s for card rows,
with the workers mostly idle, and it caused exclusions. Release 0.3.0 had removed the epoch's size limit, and nothing had replaced it.

That backlog is only 9 MB of input per member, and fits every buffer. So the lead over the committed epoch and deferred ranges, the first suspects, play no part in it. By reading, three things did:

| cause | effect | change |
|---|---|---|
| all waiting barriers merged into one pass | a pass of seconds, for which a window key group got the work of one barrier. It then had only idle time, and there was none | `BarrierPass` ends at a byte limit. A barrier grants work in proportion to its input and its duration |
| each member sent up to 32 MiB at once | eight members share a shard, which refuses appends beyond 64 MiB. Refused payloads were sent again, and producers queued behind them | [`AppendWindow`](#appends) |
| a worker's delay included its barriers' wait for the log | the members of the slowest shard looked slow | the [running time of a pass](fewer-heuristics.md#a-workers-own-work) |

### Who gets the loop's time

| option | why not |
|---|---|
| rows before barriers while there is a backlog | one slow key group would keep the whole job in that backlog |
| half of the time for lagging key groups | a slow key group would overload a member that is half busy, and rules that cost over half would still trail |
| **work in proportion to input and event time** | chosen. Whether a key group lags then does not depend on how barriers merge |

### Appends

A member may have its share of 4 MiB per shard in flight, and a group at least 32 MiB. A fixed share would limit a hot partition to about nine times the mean rate. So a full window grows while
its round trip is under 100 ms. These numbers are reasoned from a log node's 50 to 100 MB/s; this host cannot add network delay, so none was tuned.

### Measurements

The changes were made together, and measured on a 32-core host that other work kept at a load average of 70 to 150. Old (`1c228fe4`) and new ran at the same time.

| run | | old | new |
|---|---|---|---|
| `suites/overload` with `--seconds 18`, one pair; P99 in s | unique, card, merchant | 26.1, **40.4**, 26.3 | 36.9, 37.0, 37.0 |
| | P50 of the card rows | 37.8 | 23.0 |
| `benchmarks/isolation --backlog-seconds 8`, one pair | the live job's P99 beside the drain, ms | 200 | 143 |
| | events/s drained: alone; shared | 1.14M; 0.78M | 1.14M; 0.82M |
| 8 workers at 400K events/s, all paused for 15 s, three pairs | catch-up, s | 14.0, 11.9, 9.4 | 13.5, 6.2, 10.1 |
| | stall, s | 17.4, 19.7, 16.0 | 16.5, 15.8, 17.8 |

The loop does the same work either way, so the other topics now wait for their share of the card rows. With `--seconds 9` the old code did not trail, probably because no window had expired yet. The paused runs
were limited by the host's CPU, and show no gain beyond their noise.

In a run of 150 workers on 14 hosts with the old code, the drain took 9 s. The hosts of the measuring consumers were 6.3 of 8 cores busy meanwhile, and one log host lost 3.5 cores to steal. So
that figure may not be the engine's.
