# The promise check of release 0.4.0

## Problem

[The last check](promise-check-0.3.0.md) ran on an overloaded host, and could not tell the engine's faults from starved clients. It also left most of the fault matrix with one run or none.
A checker that wrote none of the engine repeated it on hosts that ran nothing else, at `4338cfa5` and then at `b7ef12db`.

## Telling the client from the log

| option | outcome |
|---|---|
| a larger allowance for the transit than 10 ms | rejected: it would excuse the log's short delays too, and those were a real fault |
| excuse a record whenever its client stalled before the append | rejected: any long wait for the log contains stalls |
| count a client thread's run time as a stall | rejected: a busy producer would be excused for everything |
| **add measured stalls to the ready time, only until the record would have left** | chosen: pauses of the process, the I/O thread's run-queue delay, and slow calls of `send` that waited for neither metadata nor buffer space |
| **capture the Kafka ports** | chosen as a second source. It excuses nothing, and says when a late record was first on the wire |

The first version dated a run-queue delay at its sample. After a pause of the process, that put it inside the pause, and the records that it had delayed before the pause stayed unexplained.
With the load stopped for 300 ms 25 times on an overloaded host, 9 of 1,856 late records then remained unexplained. Eight had waited for the log, and one was appended 11 ms before the monitor thread saw the pause end, which it now corrects for.

The verifier still cannot see a client that runs but is slow, as in a cold JVM. And `slow_retry` does not prove a retry: at 50 ms it also takes a few records that were merely 1 to 10 ms late near a fault.

## Runs

| kind | hosts | load | faults |
|---|---|---|---|
| one host: `tools/fault-matrix/run --capture` | 8 cores for the cluster and its clients | standard at 20,000 events/s; 200 producers at 5,000 in all | cold start, kill, pauses of 0.1, 0.3 and 5 s, drain, rolling restart and cluster restart in one run; full disk, 35 s pause, 20 s partition and permanent partition in another |
| four hosts | 8 cores for the clients; three of 4 cores, each with a coordinator, a log node and a worker; 2 ms round trip | standard at 50,000; the fleet at its full rate, or at 10,000 in two runs | the process faults in one run; both partitions and a power loss of one host and of all three in another |

The hosts are virtual machines, most with under 0.5 cores of steal. A power loss dropped unsynced writes and closed no connection, but did not reboot the kernel. At `b7ef12db` the nodes therefore
restarted in a time namespace with an uptime of 0, which the engine's check for a reboot reads. On four hosts, a fault's target need not have led an input shard.

Each of the eleven one-host configurations had each fault twice at each commit, apart from a few runs at the first that did not finish.

## Findings at `4338cfa5`

| finding | size | outcome |
|---|---|---|
| after an upgrade from 0.2.0, running Java producers sent Produce v13 with the zero topic id, and could not match the refusal | 120 s without progress, 1,215 failed sends, 387,534 late records; one of three upgrades from 0.1.0 or 0.2.0 | fixed: the node disconnects them |
| after a power loss of all hosts, a Java producer with five unanswered requests sent nothing, got no reset, and waited 30 s | 53,510 and 7,411 late records; 2 of 11 such losses | fixed: a reboot counts as a silence |
| delays of the log below its 30 ms threshold, and its delayed TCP acknowledgements | 40,659 late records of 6.1M, librdkafka at 50 ms | fixed: one in the same run, of an idle producer |
| the standard load stalled like the fleet | 2.8 s after a kill, 75 s for a silent leader | a regression of that hour; fixed |

The check itself had three errors. It counted a job's growth after a worker's fault as a restart by the next log failover. It expected protection for a producer that was over `producer_timeout` behind by itself
during a worker's fault. And it counted up to 45 s of filling the disk as part of that fault.

## Results at `b7ef12db`

In 60 runs with 211M records, no acknowledged record was lost, and every row equalled the recount with the reported watermarks. Every run without a late record equalled the plain recount.

| load | `max_out_of_orderness` | hosts | runs | sent late | idle producer | silent node | slow retry | unexplained |
|---|---|---|---|---|---|---|---|---|
| standard | 50 ms and default | 1 and 4 | 10 | 0 | 0 | 0 | 0 | 0 |
| librdkafka | default | 1 and 4 | 6 | 0 | 9 | 54 | 0 | 0 |
| librdkafka, tuned | default | 1 | 4 | 0 | 0 | 0 | 0 | 0 |
| Java | default | 4 | 6 | 0 | 0 | 17,300 | 0 | 0 |
| Java, tuned | default | 4 | 2 | 0 | 0 | 424 | 0 | 0 |
| Java | default | 1 | 8 | 3,627 | 0 | 5,980 | 0 | 160 |
| Java, tuned | default | 1 | 8 | 4,923 | 0 | 606 | 0 | 217 |
| librdkafka | 50 ms | 4 | 2 | 0 | 7 | 54 | 0 | 0 |
| librdkafka | 50 ms | 1 | 4 | 25 | 11 | 61 | 0 | 27 |
| Java | 50 ms | 4 | 2 | 1,553 | 0 | 0 | 2 | 259 |
| Java | 50 ms | 1 | 8 | 27,137 | 1 | 10,340 | 3 | 1,372 |

No run injected a network delay between clients and a healthy log. The 377 unexplained records at the default are all from the first 30 s of 200 cold Java clients that shared their host with the cluster.
The capture was examined for 1,644 of the 2,035 unexplained records, by samples. None had reached the log in time. 94% left their client late with no slow request ahead of them; the others waited for a connection or behind a slow request, or were resent.

Stalls in seconds, as the range over all runs:

| fault | standard | fleet | its target | tuned fleet |
|---|---|---|---|---|
| kill | 0.3 to 0.5 | 2.6 to 3.8 | 3 | 2.2 to 3.8 |
| drain | 0.1 | 1.1 to 4.2 | 3 | 2.0 to 2.2 |
| each node of a rolling restart | 0.1 to 0.2 | 0.7 to 4.5 | 3 | 1.8 to 2.9 |
| pause of 0.1 or 0.3 s | 0.1 to 0.4 | 0.6 to 3.1 | 3.1, 3.3 | 0.3 to 1.2 |
| pause of 5 s | 1.1 to 1.2 | 7.0 to 9.7 | 8 | 7.1 to 7.6 |
| pause of 35 s | 1.1 | 37.7 to 39.6 | 38 | 6.0 to 6.1 |
| partition of 20 s | 1.0 to 2.2 | 20.8 to 34.5 | 33 | 6.0 to 7.0 |
| permanent partition | 1.0 to 1.1 | 36.7 to 77.7 | 76 | 6.0 to 6.1 |
| full disk, beyond its duration | at most 1.2 | at most 5.3 | | at most 5.7 |
| cluster restart, beyond its duration | at most 15.3 | at most 16.1 | 13 | at most 9.2 |
| power loss of one host | 1.1 | 2.7 to 3.6 | | 2.8 |
| power loss of all hosts, for about 8 s | 75.8 | 63.9 to 77.5 | 21 | 22.1 |

The four-host runs assume a duration of 8 s for a restart. Each second's P99 was back within 250 ms of its usual value at most 28 s after a stall's end.

| other check | result |
|---|---|
| `tools/promise-check/run --seed 1`, 15 scenarios | 13 pass. `sticky-1k` and `sparse-30k` fail only for unexplained late records: 4 and 305, and 6 and 721 with seed 2. The printed ones were appended within 200 ms of their event time. These runs have no capture |
| `upgrade` from 0.1.0, 0.2.0 and 0.3.0, seeds 1 to 3 | all nine pass |
| `chaos` with `ChaosTest`'s options, seeds 1, 4 and 6 | `EXACT` |
| simulation seeds 100001 to 110000 | four fail: 100619 with missing rows in an added stage, 103698 and 109806 with records that were 30 s late, and 102815, whose job never grows back. At `6d13b991`, the last three fail and all others pass |

## The tuned Java client

In each of three runs with a long silence, 3 to 5 of 200 tuned Java producers without keys had late records: they reached no other node until the silent one returned. In one permanent partition,
18 sends failed after 120 s. The probable cause is that the reconnect backoff (at most 100 ms) ended before the metadata backoff, and the client prefers a node that it is connecting to for its metadata request.

The recipe now has a reconnect backoff of 250 ms. `java-keyless partition-20 --rate 1500` ran with both recipes side by side, three times, on a shared host. The old one had 273, 580 and 572 such records,
and the new one was `EXACT` each time, with the same stall of 6 s. The tables above are of the old recipe.

## Open

- **Later commits had no such check.** The four seeds pass at `9afeed0a`, but their runs may have changed. [Seed 109806 got a fix](../decisions/watermark-holds.md), 103698 a corrected model, and 102815 neither.
- **Java fleets at 50 ms, and cold ones on a shared host,** are not shown to be exact, and neither are `sticky-1k` and `sparse-30k`.
- **A power loss of all hosts stalls every load for `failover_timeout`**, the price of the fix above. Before it, the stall was typically 11 to 21 s.

## Tests that others changed

The checker read the changed assertions and limits from `1c228fe4` to `6d13b991`, and the corrected models of `b48400b5`. These are less strict, each after a deliberate change of behaviour:

| test | change |
|---|---|
| `SlowNodeTest`, `RecoveryStallTest` | a slow log node loses its leaders after up to 12.5 s instead of 2 s, and a slow worker its tasks after up to 13 s instead of 4 s |
| `WorkerFailureTest` | no longer asserts that a second slow worker keeps its tasks |
| `SteadyProducerTest` | four gaps of 201 ms end the steadiness, not one |
| the simulation | accepts a record that waited for a host which was off for over `failover_timeout`, which is one of the four exceptions. It also accepts a reported gap in a stage whose fill an update restarted after its input was deleted |
