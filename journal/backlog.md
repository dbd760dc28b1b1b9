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
