# Jobs that share a data loop

**Problem.** While one job drained 24M events in release 0.1.0, another on the same two loops had a P99 of 1.5 s. Each member ran for 2 ms at a time, a fetched response of up to 2 MiB was decoded in one piece, and a
live epoch waited for such a turn at each of its steps.

`benchmarks/isolation --data-parent /dev/shm --engine-cores 0-10 --tool-cores 11-15` runs a live job at 50,000 events/s beside one that drains a backlog. These are single runs beside other work, in which the drain rate of one build varied by a
third. All were exact. Latency is the live job's, in ms; alone its P99 is about 110.

| variant | P50 | P99 | drain rate alone, events/s |
|---|---|---|---|
| before | 160 | 279 | 1.52M |
| weighted fair queueing, and decoding in slices (chosen) | 110, 140 | 245, 299 | 1.15M, 1.06M |
| also smaller epochs for a backlog on a shared loop, sized by a latency target; three drafts | 100 to 115 | 149 to 167 | 1.09M to 1.64M |

The scheduler and the slices were not measured separately. The remaining tail is probably queueing in shared connections and in the log, since it follows the size of the draining job's epochs. The rule that sizes those epochs was not finished or tested, and is not committed.

`9242e2b` and `7f41e8e` then ran `benchmarks/isolation --data-parent /dev/shm` alternately on a host with no other work. All runs were exact, and the third pair had some steal. With these figures, sizing the epochs is not needed.

| variant | P50 | P99 | drain rate alone, events/s |
|---|---|---|---|
| before | 149, 132, 144 | 249, 200, 255 | 1.62M, 1.73M, 1.23M |
| chosen | 98, 95, 105 | 130, 112, 146 | 1.59M, 1.83M, 1.27M |
