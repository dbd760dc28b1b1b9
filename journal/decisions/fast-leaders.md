# Leaders on the fastest log hosts

## Problem

Every row waits for each input leader. At full size the steal ratios of 18 log hosts ranged from 0.01 to 0.79, and changed within a minute. A node lost its leaders only at a sustained delay of 25 ms,
and got them back about a minute later: `log-18` was excluded at second 100, led again at 158, and was excluded again at 218.

## The signal

| option | outcome |
|---|---|
| the mean round trip of probes | stays for exclusions. It misses a host that pauses for 5% of the time |
| sync times | rejected by reasoning: a shard commits on its two fastest disks, whichever replica leads |
| **the longest round trip of an interval, less the node's shortest and the probe's first reply** | chosen. The subtractions remove the node's distance and the coordinator's own delay |
| **steal** | chosen too, since it shows on a follower and before the load. At full size a ratio of 0.5 came with a jitter of about 29 ms |
| the delay at which a node lost its shards | kept, halving each minute: a node can be slow only as a leader |

Replicas do not move for a fast majority. A copy takes longer than a host stays slow, and the fastest replica is the best leader whatever the others do.

## Results

A model replayed 640 s of the recorded steal, with five random replica placements. Cells are the mean of the input leaders' highest wait factor, steal divided by running time.

| rule | wait factor | rounds |
|---|---|---|
| no moves | 2.33 | 0 |
| median of 20 s, a round costs 300 ms·s | 1.36 | 12 |
| the same, 100 ms·s; and with half the delay required instead of two thirds | 1.32; 1.31 | 23 |
| the last 4 s, 30 ms·s | 1.18 | 49 |

The production nodes ran in the simulator with 9 log hosts, which paused at random by that steal, for 400 s. That is one seed, and the pauses' lengths are assumed. Latency is in ms.

| | P50 | P99 | P99.9 | leader changes |
|---|---|---|---|---|
| no remedy, and the former rules, which did nothing | 133 | 383 | 616 | 0 |
| median of 20 s (`65234df5`) | 108 | 225 | 349 | 21 |
| **and the fast rule below** (`1ce30a8f`), without the new handover | 108 | 233 | 365 | 64 |

On real processes, `--fault jitter` on one of three log nodes moved its leaders within about 15 s. The host had 11 to 25% of steal itself, so **those runs show no gain**: P99 was 344 and 1,392 with the moves, and 1,322 and 832 without. All were exact.

## Wrong guesses

| guess | what happened |
|---|---|
| a host stays slow for minutes, so 20 s of evidence is cheap | at full size one turned slow every 30 to 40 s, and the 12 to 23 s until its move were the whole tail (P99 433, against 189 in the median second). Two of three half seconds now suffice |
| a round costs 300 ms·s | with the new handover, five rounds under load left no visible delay. The constant is now 5, which is a guess |
| a third less delay is a real difference | on an overloaded host, noise moved leaders from 44 to 25 ms. It now takes half, and nodes that share one host get only the rule of 20 s |
| a loop that is 80% busy is fine | one with two input shards was 73% busy and had 33 ms of jitter, with no steal |

## Limits

- The fast rule has not run on real hosts. A P99 allows one bad second in 100, and a second of evidence every 35 s exceeds that.
- A new coordinator forgets the demotions, and moves nothing for speed in its first 20 s.
