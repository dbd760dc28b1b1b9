# Rare and cheap changes of a shard's leader

## Problem

Each row waits for the slowest input shard. On 18 shared log hosts at 2M events/s, a typical second had a P99 of about 200 ms, and each leader change gave a second of 470 to 760.
One run of about four minutes had eight exclusions of log nodes. Four were on the idle new cluster or in the first seconds of load, and three were of one host, whose leaders had returned seconds earlier.

## Fewer changes

| rule | before | now |
|---|---|---|
| a log node is slow | 25 ms for 1.5 s | delay times period reaches 300 ms·s: 25 ms for 12 s, up to 200 ms for 1.5 s |
| a shard returns to its preferred leader | after 15 s | after 10 minutes, unless over an eighth of some kind of shard is displaced |

The cost is that a node with a lasting delay of 30 to 80 ms keeps its leaders for 4 to 8 s, instead of 1 s. The rules for a lost or stalled leader did not change.
In the next run on 18 such hosts, no log node was excluded in its first nine minutes. These were other hosts, so that is no controlled comparison.

**Dropped:** an early return if the present leader's delay is above its peers'. A slow host looked fast as a follower, so that would have brought the cycle back.
**Wrong at first:** the eighth counted all shards together. With three nodes, two then led all input for ten minutes.

## Cheaper changes

| cost of a move | change |
|---|---|
| requests in flight failed. The old leader's last entries were copied, or truncated with a reload of its segment | `Handover`: it commits them first, within 50 ms |
| a refused producer backed off for 100 ms, and refreshed its metadata | the refusal names the new leader (KIP-951) |
| the new leader refused requests during its election | it queues those of producers and workers |

The Java client forgets a hint's epoch at any Metadata response without one, so Metadata now has epochs. They are the topology's version: a shard's own epoch starts again when a topic is
deleted and created, and a client ignores lower ones. Batches have no epoch, so consumers validate no position. Forwarding batches to the new leader was only reasoned about: a client that gets no error keeps its old leader. Release 0.7.0 [builds it](forwarding.md).

**No gain in latency has been shown.** Two clusters ran side by side on one host, with 60,000 events/s, the log in memory, and three drains each. Other programs kept the host busy. Cells are the P99 of the worst second after each drain, in ms;
undisturbed seconds had about 130.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| 0.3.0 | 279, 246, 255 | 300, 396, 180 | 384, 192, 253 |
| `26642c0f` | 388, 238, 225 | 431, 306, 191 | 278, 293, 195 |

An earlier comparison on disk, with undisturbed seconds of 200 to 300, had 430 to 710 in five of six drains before, and 290 to 510 after. The first drain of a run is usually the worst, which suggests code that runs for the first time;
the log's warm-up has no leader change. A trace on the overloaded host did not separate that from preemption. With librdkafka 2.3 and 2.14, three drains lost and repeated nothing, and took as long as before.

One of these comparisons found a regression elsewhere: after every leader change the log reported irregular producers, so the standard load stalled for 3 s.

## A joining node

A fourth log node joined three, at 60,000 events/s with the log in memory. It took 6 of the 27 replicas within 4 s, 30 s after it had started. The run was exact, and its longest stall was 216 ms; no second stood out.
The node leads no existing shard, since each of the others leads only one of each kind. That was one run.
