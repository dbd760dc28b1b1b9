# Where the time goes in a drain

One run of `97c46035`: 150 workers on 15 hosts of 8 cores, 18 log hosts, 2M events/s, and a suspension of 60 s. The hosts are shared VMs behind user-space tunnels. The recount was exact.
The first row came 13 s after the resume, and the job had caught up after 119 s. Hosts were sampled from second 25 to 85, and Flight Recorder covers seconds 16 to 24.

## The rate, and its limits

| | events/s | how it was counted |
|---|---|---|
| measured | **2.5M to 3.5M** | the committed watermark |
| the log hosts' network | 9M to 15M | each moves 166 to 434 MB/s each way, 280 at the median. An event is 104 bytes of rows and changelog on each of three replicas, and the readers and consumers fetch more |
| the log hosts' disks | over 40M | 800 MB/s each, and 312 bytes for an event |
| 15 readers on quiet hosts | about 20M | a reader decodes a response of 25,000 events in 11 to 24 ms, and also runs its own key groups |

## Who was last

| phase, ms | half | 90% | last |
|---|---|---|---|
| a reader's barrier for one watermark, after the median reader's | 0 | 324 | **849**, and always the same reader |
| the decoding of one response, mean of each reader and shard | 21 | 176 | 483 |
| an append, mean of each member | 44 | 85 | 117 |
| an output shard's commit, mean of each leader | 25 | 50 | 92 |

| step, from `job status` | P50, ms | P99 |
|---|---|---|
| first shuffle, which includes the wait for the last reader | 982 to 1,302 | 1,367 to 1,975 |
| deduplication; windows | 2 to 7; 3 to 8 | 165 to 459; 108 to 235 |
| second shuffle | 113 to 163 | 348 to 819 |
| append | 60 to 67 | 313 to 677 |

## What the machines did

| cores | computing | waiting for a CPU | steal of its host |
|---|---|---|---|
| a reader on a quiet host | 0.18 to 0.26 | 0.02 | 0.04 to 0.6 |
| the last reader | 0.30 | 0.27 | 4.95, beside 1.9 received |
| a log node's loop | 0.4 to 0.6 | 0.03 to 0.10 | 0.3 to 1.7 |
| the busiest thread of a log host's tunnel | 0.4 to 0.5 | 0.02 to 0.06 | |

The disks were at most 44% busy, with 70 MB/s each. Fourteen readers waited with a full window of 10 MiB, and sent 13 to 87 barriers in 8 s.

The last reader was on a host that got about a quarter of the CPU time that it asked for. Three things made that worse:

1. It sent a barrier for every 20 or 40 ms of event time, 47 in a second, each in 23 frames. So all 150 members woke as often as in a live job, and its nine neighbours competed with it for their host's share.
2. It fetched only after it had decoded the previous response, and so had no input for about a quarter of the time.
3. It decoded responses in order of arrival. One of its two shards was 27 s ahead of the other.

[The decision](../decisions/drain-rate.md) has the changes.

## After the changes

One run with the same layout, on other hosts with less steal, and with two of the 15 worker hosts left out. It also had the changes to restores, placement and holds, so it shows their sum. The recount was exact, and no record was late.
The first row came after 3 s, and the job had caught up after **19 s**. The sources passed 60 s of input in 11 s, which is **11M events/s**. Consumers got 6M to 13M card rows in all but one second, which had 2.7M.

| step, median ms after the last reader's barrier | half | 90% | last | the last was on one of two hosts |
|---|---|---|---|---|
| a reader's barrier | -720 | -335 | 0 | always |
| first shuffle | 5 | 15 | 35 | |
| deduplication | 16 | 48 | 525 | 49 of 55 times |
| second shuffle | 539 | 590 | 654 | |
| windows | 557 | 608 | 758 | 33 of 55 |
| append | 630 | 892 | 1,547 | 35 of 55 |

A member had 175 barriers for 55 s of input. At the former rate, it would have had about 2,100.

| what stands in the way of 15M | measured, as means of an interval around the drain |
|---|---|
| the log hosts' network | the busiest thread of a leader's tunnel took 0.7 to 0.8 of a core. The four hosts that led two shards of a kind sent 300 to 330 MB/s, where the first run's hosts had moved 166 to 434 in a test. An output commit took them 79 to 113 ms, and the others 22 to 68 |
| the CPU of the last two worker hosts | 5.3 and 6.3 of 8 cores were busy, and their readers waited for a CPU for a third of the time. 1.4 cores compiled code |

Producers delivered 1.9M to 2.1M events in each second. Lookups were answered in each second, at about 40% of their usual rate in a closed loop.
