# Holding the watermark after a fault

## Problem

Release 0.2.0 protected only the producers that it called active ([active-producers.md](active-producers.md)). With default Kafka clients, a 5 s pause of one
log node changed about 500 rows, and a 35 s pause made 23% of the records of 200 producers late. Its rules guessed from the shape of traffic who deserved
protection, and ordinary producers did not qualify.

## Options

| option | outcome |
|---|---|
| more rules for more kinds of producer | rejected: there were twelve already |
| track each producer across a fault, until it sends a fresh record | rejected on traces of stock clients: in a 75 s pause, 270 of 360 delivered a fresh record before an older one, and an idle librdkafka producer can wait without any node seeing it |
| **timers after each fault, then the backlog's event times** | chosen. The log stores the facts, and the job file the durations |

Timers alone would stall the standard load for 75 s after a leader's pause. They are therefore skipped while all producers are steady, and then only suspend
`producer_timeout`. That also replaced the lists of absent producers that the nodes exchanged.

## Decisions within the timers

These were reasoned, and have unit tests.

- **Events on change, not repeats.** A full disk can last for days, and events stay on the heap. A report lists all ongoing faults, so a new leader need not know what the last one stored.
- **A short fault gets a short wait:** twice its duration. With 2.5 s for each 30 ms pause, a busy host would never be without a hold.
- **Each stalled commit is a fault of its own.** As a state, a slow disk would stop the watermark for ever.
- **A single old record starts no backlog.** At 1% duplicates, resent copies would each extend a hold by a second, for the 30 s in which they arrive.
- **A lack of space ends earlier holds after `failover_timeout`.** The job pins the input above its watermark, so otherwise each could wait for the other.
- **A cold start trails the clock.** The log cannot tell a producer's connection from a consumer's, so it cannot know when the first batch is near. While a topic has no record, no row is due and trailing costs nothing.
  The price is that the first 2 s of a new topic's rows are up to 2 s late.

## What failed

**A silence ended when any process answered.** The simulation's seeds 58 and 51 replaced a leader that had lost power. The new process answered, the hold ended, and
clients waited 30 s on the old connections: 360 and 991 late records. A silence now ends only if the same process answers, or its host resets a connection.

**A restart of all nodes erased a silence.** Of simulation seeds 20001 to 24000, eight had records that were 30 s late after a power loss of the cluster. In three, a host stayed off:
the restarted leaders dated its silence from their own start, after the waiting records. A silence now takes over the start of a `reconnect` hold, at the price that partitions which recur
within `reconnect_timeout` keep the watermark stopped. In five, the node returned on another host, so nothing looked silent. Nodes now ping the addresses that have left the topology, the stored one included. The coordinator tells a relocated node its previous address, which no other node may have known.
A refusal ends that at once, so a kill costs nothing. Treating every restart as a silence was rejected, since it would stall a clean restart for 75 s.

**Removing the pause events.** Producers with few records per partition need the leader's help to be awaited without latency. A flag on each batch, "no such producer has paused since the
previous batch", needs no events and no rate limit. But it advances the watermark only at batches. Cells are the P99 lag of the watermark in ms, in `TrafficModel`, 30 s, one seed:

| events/s, partitions, producers | 0.2.0 | a flag on each batch | pause events, the reader finds idle gaps | **pause events, the leader finds them** |
|---|---|---|---|---|
| 10,000, 150, 1 | 80 | 210 | 81 | 80 |
| 30,000, 150, 4 | 85 | 129 | 85 | 85 |
| 50,000, 150, 4 | 92 | 117 | 137 | 92 |
| 100,000, 150, 4 | 124 | 131 | 131 | 124 |
| 2,400, 24, 4 | 104 | 195 | 103 | 104 |
| 5,000, 12, 10 | 167 | 143 | 151 | 181 |
| 10,000, 12, 25 | 130 | 108 | 113 | 150 |
| 10,000, 12, 50 | 50 | 50 | 50 | 50 |

So the pause events stayed. The two rows that are worse than 0.2.0 are producers at the limit of steadiness. The probable cause is that one condition, "the age of the batch explains the gap",
replaced three narrower ones, so they stay steady a little longer.

**Wrong guess:** that a reader could tell idle gaps from a slowdown by append times. `ProducerSlowdownTest` failed at once; only event times or the whole shard show the difference.

## With real clients

`tools/fault-matrix/run LOAD FAULT`, one run each, 12 partitions, on one 32-core host that other builds shared at load averages of 30 to 160. The fleet sent 2,000 events/s.
The load generator itself paused for up to seconds there, so Java runs also had late records away from the fault; they are not listed, and the P99 could not be compared with 0.2.0's.

| load | `max_out_of_orderness` | fault | stall, s | rows that differ |
|---|---|---|---|---|
| standard, 20,000 events/s | 50 ms | cold start | 2.5 | none |
| the same | 50 ms | kill | 0.8 | none |
| the same | 50 ms | 5 s pause | 1.2 | none |
| 200 Java producers | 50 ms | kill | 2.9 | some, and one slow retry |
| the same | 50 ms | drain | 2.7 | some |
| the same | 50 ms | 5 s pause | 7.7 | some |
| the same | 50 ms | restart of 12.2 s | 22.7 | some |
| the same | 250 ms | 0.3 s pause | 1.0 | none |
| the same | 250 ms | full disk for 10 s | 15.1 | none |
| 40 Java producers | 250 ms | 20 s partition | 32.6 | some |
| 40 librdkafka producers | 250 ms | kill, two runs | 2.8, 3.3 | none |
| the same | 250 ms | restart | 30.1 | none |
| 200 librdkafka producers | 250 ms | kill | 2.7 | 37 late records |

The last row's producers include many that send less than one record a second. One that has not yet connected to the killed node learns of the new leader only at its first record
for it, up to 1 s later and unseen by any node. After a pause or a drain, such producers get refusals for about 12 s, and results trail by up to 2.5 s meanwhile.

**The default of `max_out_of_orderness`.** Without a fault, and after the first 4 s, no record of about 115,000 took over 73 ms with Java, or 91 ms with librdkafka, in the quietest runs. The first records of a cold
Java process took up to 0.7 s. After a kill, 340 records of the slow librdkafka producers took over 50 ms, 181 over 250 ms, 94 over 500 ms and 3 over 1 s; the hold covered most. 500 ms leaves a wide margin over the ordinary
delays and covers an idle producer's refusal and retry (about 0.13 s). Covering librdkafka after a kill would take over 1 s, on every row.

**Tuned clients** stalled for 5.2 to 7.5 s in pauses of 5 and 35 s and in a 20 s partition. The first recipe only shortened timeouts and backoffs, and left 390 records late: sticky partitioners moved to the
failed node up to 15 s later, with stale metadata. Hence the metadata age of 1 s. It also had `enable.idempotence=true` for librdkafka 2.0.2. In one of four such runs, at a load average of 120, sends then
failed with "out of order sequence number". The cause was not found, and the recipe no longer has that setting; it has one run without it, a 35 s pause, which was exact.

## On several hosts

On one 8-core host the fleet's 200 clients starve each other and the log, so a late record there says little. These runs give each fleet its own host, and the cluster three more.
Each sends 5.6M records in 305 s through a kill, pauses of 0.1, 0.3, 5 and 35 s, a drain, a partition of 20 s and a restart of all nodes. A quarter of the runs each used Java keyed, Java without
keys, and the two with librdkafka.

The first 16 runs found three faults:

| fault | late records | fix |
|---|---|---|
| a node that led nothing paused for 35 s; clients that started meanwhile waited 30 s for it | up to 12,000 | every silent node holds the watermark. That also removed the record of former leaders |
| a resumed node took over 5 s to refuse librdkafka's backlog, so the wait of 2.5 s ended first | 345,000 in one run | a refusal holds at the refused batch's timestamp |
| a Java client sent later batches to the new leader while earlier ones, which were stored, waited for the old one. Their retries were older than the last five batches and were refused until `delivery.timeout.ms`, each time blocking the partition for up to 1 s | up to 750, and failed sends | answer `DUPLICATE_SEQUENCE_NUMBER` |

After the fixes, no send failed:

| `max_out_of_orderness` | runs | late records |
|---|---|---|
| default | 8 | none in five; 1, 2 and 3 first records of idle producers in the others |
| 50 ms | 4 | 316 to 18,320. All but 41 reached the log within 200 ms, with or without a fault: the delays of busy clients and of the network. 38 were librdkafka's retries after the partition, in one run |

Stalls in the eleven runs that reported them, in s: kill 1.8 to 5.0; drain 2.0 to 4.5; 5 s pause 5.1 to 8.7; 35 s pause 27.7 to 38.9; partition 25.8 to 32.3; restart with a downtime of 4 s and more 16.3 to 28.1.

The standard load at 20,000 events/s, on one host and once per fault (three times for the full disk), was exact through all twelve faults. It stalled for 0.3 s after a kill, 0.4 s in a drain and 1.1 to 1.3 s after a
pause or a partition. A leader that stayed silent stalled the fleet for 75.0 to 76.2 s.

**Open:** on an overloaded host, 200 cold Java clients took up to 2.8 s for their first records, which is beyond the cold start's wait.

## Last runs, at `687b39eb`

The standard load was exact in two more runs of each of eleven faults. It stalled for at most 0.5 s after a kill, and 1.6 s after a pause. The fleet, at 3,000 events/s with the default `max_out_of_orderness`, had only
`silent_node` exceptions in three permanent partitions. Of four rolling restarts, one had 59 unexplained late records, beside 1,040 that the load sent late.

Of at least 5,300 new simulation seeds, five fail: 31654, 32030, 32799 and 34423 with late records, and 33788 with rows missing in an added stage. An event time that is ahead of its producer's others can still end that producer's hold.

## Tuned clients

With 40 producers of either client on one host, the [settings for short stalls](../../docs/kafka-clients.md#short-stalls) gave stalls of 5 to 7.5 s in pauses and
partitions of a log node (`tools/fault-matrix/run`, with `-X` and `--source`).

## After release 0.3.0

[Outliers](producer-position.md) and [short delays](read-clock.md) have entries of their own.

| finding | change |
|---|---|
| seed 32799: a retry went to a node that fell silent during the wait | a silence takes over the start of every hold after which clients retry, not only of `reconnect` |
| seed 34423: a relocated node restarted and forgot its previous address | the coordinator tells each of its processes for 60 s |
| seeds 31654 and 32030: after an accepted loss, records were late up to a second beyond the commit | no fault of the holds; the bound is now the end of the rows |
| seed 41035: a modelled client forgot a closed connection when the host lost power later | the model was wrong |
| in 2 of 11 power losses of all log hosts, Java clients with five unanswered requests got no reset and waited 30 s | a host that has booted since its shard's last entry counts as silent. Treating every unclean end so would stall a mere kill of all nodes for 75 s |
| slow librdkafka producers learned of a killed leader up to 1 s after their next record, after the wait | the leader's end counts as a refusal for 10 s, if the topic has irregular producers |
| a steady producer that is not idempotent returns under a new id, and later faults suspended the old id's timeout | they no longer do. This can explain stalls of 4.5 s, but none was reproduced |
| a cold log made the standard load look irregular, so leader changes stalled it for 3 s during the next minute | an irregularity is remembered for three times its duration, from 10 to 60 s |

**The cold start** now stops the watermark at the first record, and each first batch that arrives behind renews the wait. Steady producers end it after four times the delay of their first batches, and at least 500 ms.
Requests for metadata or a producer id were rejected as evidence: in a fleet whose producers restart they never end, and they do not say that any record is old.

On a host at a load average of about 80, the first records of 200 cold Java clients were all on time. The standard load at 200,000 events/s was not exact there, with either release: its generator fell 7 s behind and sent nothing for over 1.5 s.

**A step that producers share and that is then reversed** stays unsolved. Once the log has adopted it, the watermark has passed the later event times, and it cannot decrease.
Only a longer wait before the adoption would help, and a paused VM's producers are refused for that long.

**Still over their targets:** the fleet's stall after a 5 s pause is 8.0 to 10.4 s, probably because each refusal of an old batch starts `retry_timeout` again. One kill with librdkafka stalled for 3.8 s.

## Late records in the simulation, after those changes

An older seed takes another path on a newer commit, so each was repeated at its own commit with single changes applied.

| seed | cause | outcome |
|---|---|---|
| 2986 at `b6bc64c6` | a node lost power during the wait after a leader change | passes with the rule from seed 32799 |
| 3366 at `b6bc64c6` | a relocated node restarted and forgot its previous address | passes with the rule from seed 34423 |
| 2361 at `b6bc64c6` | all hosts lost power, one never returned, and the only process that knew its address was killed | passes with the check for a reboot. But the silence was still kept only in memory: see below |
| 9287 at `b86f6eaa` | a sticky producer first sent to a destroyed node after 18 s, and timed out after 48 s, beyond `failover_timeout` (45 s) | the exception for silent nodes. The check accepts only records that waited behind such a timeout, in the same producer and partition |
| 122119 at `5f064d7c` | a slow commit left a record in the client's queue, and the cluster lost power. The restart held only from the last entry | a fault after which clients retry takes over the start of a `delay` or `unavailable` hold. A refusal does not: it has its batch's age, and would prolong the stall after a kill |

**A silence that no node can observe again**, that of a former process or address, ended when its observers restarted. A rolling restart within 30 s of a power loss would have made the waiting records late.
Now a node continues such a silence when its reporter ends, and a restarted leader continues the silence in its shard's last stored report. That report does not say which node was silent, so a restart
of all nodes while one is paused now holds until `failover_timeout`.

Two other seeds had a wrong model. In 44482, an update of a chained job waited for its writer's failed fill, and the operator did not add memory while a command was pending. In 122934, a schema update
restarted a fill whose input retention (2 s) had deleted meanwhile. The job reported the gap, and the check now requires every row from the reported time on.

**A killed leader whose host then lost power** never counted as silent (seed 109806). With the coordinators cut off it stayed the leader for 4 s, and retries waited 30 s for its host.
It now counts once its host has left a connection attempt unanswered for 300 ms, but only while it leads an input shard. Otherwise every orderly shutdown of a host would hold for `failover_timeout`.
In seed 103698 the model was wrong: a client missed the close of its connection, because the host lost power 8 ms later.

**Open, with no wrong row.** In seed 132641 at `b48400b5`, `node abandon` is refused without end: it needs the end offsets of a surviving replica, whose repair of a damaged last entry waits for the abandoned node.
In seed 102815 at `6d13b991`, the jobs need all 20 slots, and one copy stays at parallelism 2 of 3, probably because the other job's tasks are on that copy's workers.
