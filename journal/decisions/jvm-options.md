# JVM options and start time

All figures are from OpenJDK 17 on a 32-core virtual machine that other work kept at a load average of 30 to 110. They rank the
options; they are not what a quiet host achieves.

## Workers' garbage collector

An epoch waits for its slowest worker, so any worker's pause is in everyone's latency. State is pages of 16 KiB and hash table
segments of 250 KiB that live for minutes.

The first guess was G1 with a 64 MiB young generation, on the reasoning that copying 64 MiB of primitive arrays takes a few
milliseconds. That was wrong. Nearly all of it survives, and it is copied to memory that has never been touched, so the pause
includes the page faults.

Pauses of 2 workers with 2 GiB heaps and one GC thread per data loop, during 15 s of load on the example job:

| events/s | options | pauses | median ms | maximum ms |
|---|---|---|---|---|
| 400K | 64 MiB young, tenuring threshold 1 | 40 | 23 | 207 |
| 400K | the same without huge pages | 27 | 35 | 86 |
| 400K | the same with `AlwaysPreTouch` | 47 | 10 | 30 |
| 200K | 64 MiB young, tenuring threshold 1 (two runs) | 12, 16 | 107, 79 | 406, 172 |
| 200K | 4 to 64 MiB young, threshold 0 (two runs) | 419, 285 | 6, 11 | 103, 67 |
| 200K | 8 MiB young, threshold 0 (two runs) | 169, 34 | 5, 8 | 25, 58 |

The runs did unequal work: several fell behind the load or restarted their group on the overloaded host. The young size and the threshold
were changed together, so their separate gains are unknown.

Workers use threshold 0 and 8 MiB, which G1 [may now raise to 24](member-cost.md#collections). `AlwaysPreTouch` helps further, but is not the default: the heaps of a local cluster are limits that add up
to most of the host's memory, and touching them would take all of it at the start.

Shenandoah ran one such load without any collection, which says nothing about it. It would avoid the copying, but it cycles through the whole
heap and is not in every JDK. ZGC (no compressed references, so no class data archive) and the serial collector (a full collection compacts
all state) were only reasoned about.

## Start time of commands

A refusal for slots must take under 2 s, JVM start included. CPU seconds of one refused `job submit`, C1 only, alternating runs:

| option | user + system CPU, s |
|---|---|
| no class data sharing | 1.8 to 2.4 |
| dynamic archive from a training run | 1.3 to 1.5 |
| static archive from the same run | 1.1 to 1.5 |

The static archive takes 15 s more to create, and picocli's classes are too old for either kind, so the archive is dynamic. The training run
starts one node of each role in one JVM and runs real commands, so nodes use the same archive.

A class loading trace then showed a quarter of the time in picocli's reflection over all commands of a group. Registering only the named
command, and disabling picocli's unused converters, took a refusal on 2 cores from 0.59-0.69 s to 0.52-0.63 s of wall time.

## Local clusters

150 workers, 3 log nodes and 3 coordinators were ready in 14 s (one run), with 21 threads and 100 MB of private memory per worker.
`ActiveProcessorCount` sizes each JVM's GC and compiler pools. Eight seconds later the idle cluster still used 6.5 cores. In a 20-worker
cluster, after 25 s, the largest users were the coordinators' compilers and Raft traffic, then 7.6 ms/s for each worker's heartbeats, then 1.6 ms/s
for each JVM's periodic task thread, which samples the performance counters; `-XX:-UsePerfData` turns those off.

On 2 cores, the first demo (9 JVMs with both compilers) took 139 s with its build, and 65% of its records were late because the load generator
was starved. With 6 JVMs, C1 only, one producer and a load of 20 s instead of 25 s, it takes 65 s and 1.3% are late.

## Many workers on one host

With 150 workers on 32 cores the first minute had latencies of up to 33 s at only 200K events/s: the workers' C2 threads took 15 cores. CPU seconds of one worker
at 13K events/s, from three clusters of six workers that ran at the same time:

| compilers | compiling, in 160 s | data loop, per 27 s once steady |
|---|---|---|
| C1 and C2 | 13.1 | 2.7 |
| C1 only | 0.7 | 4.2 |
| C2 only for the operators, by compiler directives | 7.4 | 3.8 |

C2 repays its cost after four minutes, so it stays the default. A local cluster with more than two workers per core uses C1 only; with that alone, 150 workers
were steady after 5 s instead of 60. The directives gained little, probably because an excluded method is not inlined either.

Producers still waited seconds for acknowledgements while the log's loop used a quarter of a core. Each node has its own session, and Linux's autogroups give
each session an equal share, so under saturation a log node got as much CPU as one worker. Crowded workers now start with a niceness of 10. With both changes
150 workers hold 500K events/s; the niceness was not measured by itself.
