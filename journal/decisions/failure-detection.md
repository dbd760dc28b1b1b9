# Failure detection and blame

**Partly superseded** by [fewer-heuristics](fewer-heuristics.md): several rules were merged or removed.

**Problem.** A paused worker must be replaced within a 2 s stall, yet 150 JVMs that compile on one host must cause no restart. A hung loop,
a broken link and a slow worker send heartbeats and still stop the whole group.

The timeouts were chosen by reasoning and checked in simulation. No alternative was measured on real hosts.

| option | why not |
|---|---|
| a fixed 600 ms | a starved process exceeds it during warm-up, and each false restart adds load |
| a fixed 3 s | misses the stall goal on a quiet cluster |
| phi accrual for each node | a node's own history is regular until its first long delay. The early sign of an overloaded host is the delay of its neighbours |
| 600 ms, raised to 3 times the longest recent gap of any node, with a warm-up allowance (chosen) | |

Only gaps that ended without a suspicion count. Otherwise one paused and resumed worker would slow the next detection to 3 s. The cost: a
first long pause on a quiet cluster is a restart, and for 20 s after a coordinator failover every node has the warm-up timeout.

The coordinator's clock advances at most 100 ms between two readings, so its own pause is nobody's silence. After a pause of its own it also
does not believe closed connections, since nodes leave a silent coordinator after 800 ms.

When one node times out, those past two thirds of the timeout go with it. Declared one by one, a paused host would cause a restart for each
worker, and each restart would move key groups to workers that are about to be declared.

**Leadership transfer.** A leader that hears under half of the nodes cannot tell its own isolation from theirs. Transferring every time
would rotate leadership for ever when the workers really are gone, so each coordinator tries once a minute and then acts. The cost: when most
nodes are paused, a job shows `RUNNING` for several seconds before `WAITING_FOR_SLOTS`.

**Blame.** The last member to report an epoch is no evidence, because every member depends on every other. The monitor uses what members say
they wait for: one that waits for nobody is hung; otherwise the worker with the most waiters is taken, which is an end of a broken link. A wrong
guess costs one restart. Exclusions never stop a job: excluded workers are used again when the job would fall below its minimum, and the restart
backoff bounds the loop.

A hot key's owner looks like a slow worker, and would look so again wherever it moved. So a slow worker is moved only if most members are idle and no
other worker is excluded.

**From a closed connection to `Start`.** No timer lies on this path, and a simulation test holds it to one commit and four network hops. One run on
real processes (9 workers, no input, a 32-core host that other work kept at a load average near 60) gave these times in ms, from the nodes' logs:

| kill | until the plan | until the first worker has `Prepare` | until `Start` | stall between commits |
|---|---|---|---|---|
| first, with a spare worker | 23 | 59 | 212 | 471 |
| second | 2 | 38 | 96 | 183 |
| third | 4 | 36 | 72 | 110 |

The first restart is probably slow because its code runs for the first time, on the coordinator and on the spare worker. That was not profiled, and the
run was not repeated on a quiet host. Killing the active coordinator and then a log node in the same run restarted nothing.

## Hosts and links

At 150 workers on 15 hosts, a killed or partitioned host stalled the job for 1.9 to 5.1 s, and a broken link for 7.3 s. `RecoveryStallTest` reproduces them with the production
code, 15 hosts of 11 workers and round trips of 2 to 6 ms. Its stalls count no computation, so each extra restart is nearly free there and is not on real hosts.

| fault | before: restarts, stall in ms | after |
|---|---|---|
| a host's workers killed; their sockets close 30 ms apart | 10, 397 | 1, 303 |
| a host partitioned | 2, 1,556 | 1, 852 |
| the link between two hosts broken | 2, 5,291 | 1, 1,250 |
| a worker paused | 1, 652 | 1, 656 |
| a worker drained | 1, 89 | 1, 87 |

On one real host with 150 workers and 50,000 events/s, killing ten of them took 4 restarts and stalled consumers for 769 ms; with the change, 1 restart and 516 and 324 ms.
Those are single runs, and the shuffle's routing changed between them.

- **The restart deployed to the dead host.** Its spare worker had the longer timeout of an idle node, and was the preferred target, since its host now had the fewest tasks. The coordinator
  now probes a lost worker's host first. The first version instead took a silent host's idle workers along without a probe, which saved 200 ms. At 150 members it
  still restarted twice: a spare that had just taken over was busy, but had the warm-up timeout.
- **One slow host set every timeout.** The longest gap of any node now counts only for its own host, unless a quarter of the hosts have such gaps. On one host nothing changes.
- **A stall of a second replaced every shuffle connection**, since all of them were silent for that long. The limit is now 4 s, above the longest detection. Not measured.
- **A broken link needs no timeout of TCP.** The first version looked for two workers that wait for each other. With relays the cycle passes through up to four workers, so members now report the
  shuffle step that they wait in: the senders for the earliest step have all sent. The same rule keeps a relay from being blamed for the worker that it waits for.
- **Survivors no longer keep their member indexes.** That saved connections in a grid. With cells, a worker from another host in a gap would split a host's cell.

Not solved: under heavy packet loss, three retransmission timeouts in a row look like a broken link, and cost one host for 20 s. A change of an input shard's leader delays the watermark
by 250 ms by definition, so draining a log node cannot meet a stall of 250 ms.

## Coordinator failover

While no leader was known, each node opened a new connection every 20 to 40 ms, and after the election needed up to three more. A coordinator now holds them for up to 200 ms. The new leader
sends the topology only to workers that lack it, and CBOR messages have no field names. None of these was measured by itself. Together, on one host with 150 workers, consumers stalled for
576 and 688 ms against 611 ms before, which is no gain. What remains is about 100 ms until the election starts, 100 to 160 ms of election, and the new leader's first run of its code.

The planner also computed the balanced placement four times a second on the coordinator's loop. It now does so only when its input changes.

## Paused workers, or an isolated leader

With 150 workers and 18 log nodes, a pause of all workers made two leaders in turn transfer leadership. The changes of this section and the next two were not measured on several hosts.
They were tested in simulation, and one local pause of eight workers for 15 s, without input, moved no leadership.

| if the leader still receives from most log nodes | result |
|---|---|
| never transfer | reasoned only: if just the workers cannot reach it, the jobs stop for as long as that lasts |
| transfer after a longer time | reasoned only: too late for the partition, and a longer pause still moves leadership |
| declare the workers lost at once, and transfer on a report | reasoned only: a restart for that partition, and for a stall of 600 ms of a host with most workers, which the transfer used to cover |
| wait 2 s for another coordinator to report that silent nodes have tried it (chosen) | pauses of 1.5 and 15 s move no leadership, and the first restarts nothing. The partition causes one transfer and no restart |

The costs: one more message type; a pause of over 2.6 s restarts the job, which the transfers used to delay by several seconds; and the partition's transfer waits for the report, by reasoning up to 900 ms.

## Hosts that fail with the active coordinator

The new leader waited 2.5 s after the last registration. A live node needs at most 1 s more than the others, if it tries the former leader once more; the rest is for busy hosts.

| option | result |
|---|---|
| a shorter wait for all | reasoned only: 150 workers on a busy host register seconds apart, and the hosts of a cold cluster start seconds apart |
| believe the members' waits | reasoned only: members also wait for a live worker that has not registered, since it gets no `CloseEpoch` |
| the warm-up timeout, if no node of the missing hosts has registered and enough workers have registered with their tasks (chosen) | the stall in `RecoveryStallTest` with 150 members fell from 3,542 to 2,486 ms |

The first version let that timeout grow with the other nodes' heartbeat gaps, and caused restarts without a fault. A sweep killed, paused or cut the power of the leader of eight workers on
separate hosts, each of which ran for up to 30 ms between pauses of its own fixed length. A starved node counts its timer ticks slowly, so it leaves the former leader seconds late, and gaps are recorded only from a
session's second second. Probes show the overload at once, so a mean round trip of 40 ms on any node now restores the full wait.

| restarts in 500 seeds, by the longest pause | 400 ms | 550 ms | 700 ms | 850 ms |
|---|---|---|---|---|
| always 2.5 s (before) | 0 | 0 | 0 | 1 |
| in proportion to the gaps | 0 | 1 | 4 | 16 |
| the full wait if any node answers slowly (chosen) | 0 | 0 | 0 | 1 |

What remains: a single host that is starved that much while all others are fast is lost about 1 s sooner than before.

## Probing a silent host early

A partitioned host's spare worker was probed only after the busy ones had timed out, which added a third of the timeout. The probe now goes out at two thirds of the timeout, and has as
long as before. In the same test the stall fell from 851 to 653 ms, which equals that of a paused worker.

That one is unchanged. On real hosts it was 1.2 s longer than after a kill, presumably because heartbeat gaps of 300 to 400 ms had raised the timeout. A smaller factor than 3 would trade that for
restarts without a fault, and was not tried.

## An idle cluster

An idle worker's control loop woke 12 times a second: for the coordinator's heartbeats, its own, and its silence timer. Each wake-up cost about 0.5 ms, since code that runs so rarely stays interpreted. All three
now have a period of 1 s while the worker holds no attempt, and a heartbeat announces that. Detection while a job runs is unchanged; a spare worker needs up to 3 s to leave a silent coordinator.

A minute after their start, 150 idle workers with their log and coordinators used 0.94 cores in one run, of which 0.28 were JIT compilers. The earlier figure was 1.2. The control loops
fell from 0.91 cores, measured 15 s after the start, to 0.27.
