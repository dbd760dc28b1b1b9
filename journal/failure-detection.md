# Failure detection and blame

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
