# Warming up a worker

## Problem

A new cluster that got its full rate at once had a P99 of 0.4 to 4 s in its first seconds. Spare workers replay real input, but the workers of a first attempt ran
nothing before the first event. CPU in cores, from the threads' counters, in the first full second at 300K events/s on 4 workers (one run, on a busy host):

| | own threads | compiler threads |
|---|---|---|
| workers | 3.1, later 1.6 | 4.0, still 3.2 after 9 s |
| log nodes | 2.3 | 4.0 |
| coordinators | 0.4 | 0.4 |
| load generator | 1.9 | 1.1 |

With 8 workers the slowest steps were the workers': the P99 of the second shuffle was 397 ms, of the append 141 and of consensus 34. The generator compiles its send path for 3 s
before it starts, and the latency consumer starts cold. Their part was separated by a run on a cluster that had already had 20 s of load: the worst second had a P99 of 231 ms, and later
ones about 140. Late records come from the first 250 ms, in which no producer is active yet. On a busy host a generator that fell 130 ms behind its schedule had 1% late records.

## Options

| option | outcome |
|---|---|
| run samples on the data loop before `Prepared` | reasoned: C2 needs about 12 s, and a submission may not wait for that |
| **a private group on its own thread, from the process's start until real input arrives** | built. Alone, one run each on a busy host: P99 1,123 to 373 ms, with a first version that stopped 2 s after the submission |
| real sockets for that group | reasoned: would warm Netty too, but listens outside the cluster's port range |
| **lower inlining limits for log nodes and coordinators** | built. With the limits on all nodes, one run each: P99 462 to 266 ms, and the log's compilers used under one core after 3 s instead of 7. The host was quieter in the second run, and the first logged its compilations, so this overstates the gain |
| the same limits for workers | rejected: 1,135 instead of 929 ns per Avro event in `runEpoch`, and 1,522 instead of 1,455 for JSON, one run each |
| no uncommon traps (`PerMethodTrapLimit=0`), so no deoptimization | rejected: 1,222 ns per event, and no consistent gain at the start |
| compiler threads at a niceness of 10 or 19 | rejected: of three pairs of runs, two were worse |
| C1 only, on 4 cores | the best start there: 307 ms in the first second and no late records, in one run. It costs half again as much CPU per event for ever, so it is not the default |
| new producers throughout the log's warm-up | built, since the first real producer deoptimized the produce handler. Not measured by itself |

`SampleWarmUp` repeats a `WarmUpRun` of three members against a log that generates its input and discards appends. It starts with a built-in Avro job, and changes to the format, fields and stages
of the first real one, with short windows so that expiry is compiled too. The two phases were not measured separately. Only the network and the log are stand-ins, and they are called once per frame; every class on the path of
an event is the real one.

## Result

`benchmarks/run --workers N --rate R --seconds 8 --warm-up 0 --drain 2 --engine-cores 0-15 --recount none`, alternately with commit `e10b28f`. The load starts about 15 s after `cluster start`, or later;
one that starts sooner gains less. Late shares are estimates from the job's counters, which include copies, and are good to about 0.01%.

| workers, events/s | P99 before, ms | P99 after | late % before | late % after |
|---|---|---|---|---|
| 4, 300K | 428, 487, 530 | 223, 225, 175 | 0, 0, 0 | 0, 0.01, 0 |
| 8, 500K | 525, 1,305, 983 | 259, 332, 335 | 0.12, 1.0, 0.01 | 0, 0.01, 0.07 |
| 2, 100K, on 4 cores; two pairs, each at the same time | 2,257, 2,257 | 681, 580 | 1.0, 0.85 | 1.0, 0.54 |

A JSON run with a recount, on 4 workers at 200K events/s, was exact, with a P99 of 232 ms and 0.0016% late. **The first one or two seconds usually still miss 250 ms, and 4 cores miss both goals.**
Real traffic still deoptimized 89 methods in a worker and 98 in a log node, many of them in Netty's socket code.

150 workers on 32 cores were ready in 12 s instead of 9, with 23.3 GiB resident instead of 21.5. About 25 s later the idle cluster used 1.1 cores, and the old one 1.4 (one run each). Their start under load was not measured, and neither
were the effects of the synthetic profile and of the inlining limits on peak throughput.

## Wrong guesses

- A `Preload` message was taken for real work. The coordinator also sends an empty one to a running group, which ended the warm-up before the load began.
- The workers were expected to be the whole cause. Once they were warm, the log's compilers were the largest user of CPU, in spite of [its own warm-up](log-warm-up.md).

## One mechanism

Spare workers and the targets of planned moves used to replay a real input partition, which needed a coordinator task, a message and a private deployment. That is removed.
A planned move now waits for the synthetic run, which adopts the job that is moved. Workers on hosts with 2 cores, which skipped the warm-up, now run it too.
