# The rate of a drain

**Problem.** 150 workers drained 2.5M to 3.5M events/s, where the network allows 9M to 15M. [No thread was busy](../measurements/drain.md): all waited for one reader on a host that was short of CPU time.

**Wrong guesses.** That 15 readers have too little CPU: one on a quiet host decodes over 1M events/s. That the log limits it, by its cold reads, its read budgets or its limit for appends to a small disk: its loops were half idle.
That ranges are read twice: a suspension holds no watermark, so nothing is deferred.

## Changes

Sizes are those of a reader for 10 of 150 members, each with a limit of 1 GiB. Its input is 6 MB for each second of event time.

| | before | now | what it gains by itself |
|---|---|---|---|
| barriers of a backlog | each 20 ms of event time | one for each 2.5 MiB, at multiples of 320 ms; at least one in 150 ms | a sixteenth of the barriers, and so of every member's passes, wake-ups and appends (`BarrierPacerTest`) |
| the next fetch | after the decoding | when the response arrives | with a round trip of 40 ms and a decoding of 50, 20 responses a second instead of 11 (`FetchPipelineTest`). The last reader had no input for a quarter of the time |
| order of decoding | by arrival | lowest clock first | not measured alone. The last reader had spent its time on a shard that was 27 s ahead |
| barrier window; read-ahead | 10; 20 MiB | 40; 80 MiB, which is a small group's share for each member | 1.4 s became 0.6 s in the simulation below |
| a fetch, over all shards | 5 MiB | 7.5 MiB | not measured. A fetch took that reader 100 to 170 ms |
| shuffle window of a group with relays | 1.2 MiB, returned in halves | 2.5 MiB, returned in quarters | credit was the first limit in the simulation below. A relay's share of 15M events/s needed a round trip under about 100 ms |
| append window of a shard | 4 MiB | 8 MiB | not measured. Members on starved hosts had mean round trips of 105 to 117 ms, at which the window does not grow, and 4 MiB end at about 10M events/s |

An attempt's first barrier of input is sent as before, so the first rows after a restart wait for nothing. A group of up to 16 members has the same windows as before, and so has a log of up to four nodes.

At full size they gave [11M events/s](../measurements/drain.md#after-the-changes), together with other changes and on better hosts. No run there separates them.

### The simulation

Six members in two cells drain 150,000 records with limits of 8 MiB. Their connections deliver once in 100 ms, and those of the log at once. Simulated time has no CPU cost, so only windows show.

| simulated s | with the shuffle's share of that limit | with ample credit |
|---|---|---|
| before | 1.9 | 1.4 |
| all changes to the source | 1.9 | **0.6** |
| the same without the larger barrier window | 2.0 | 1.4 |
| the same without fewer barriers; without fetches in advance | 2.0; 2.1 | 0.6; 0.6 |

Three models in a row showed no gain, with a slow network, paused processes and stalled connections, before credit was suspected. Reading that code found [a stall](../bugs/workers/bug-unequal-memory-stalls-shuffle.md).

## Not built

| option | why not |
|---|---|
| more readers in a backlog | a starved host's threads share its CPU time, and a quiet host needs none. All records would still pass the relay |
| moving partitions from a slow reader within an attempt | the host still relays and processes a fifteenth of the events. The coordinator [leaves such hosts out](../../docs/coordinator.md#slow-nodes) |
| several fetches of a backlog in flight | a stream continues where its last *response* ended, so a second request would repeat a read that is under way |

## Costs

- In a large group, a member holds up to 8 MiB of input during a drain instead of 2, and a relay up to half as much again in frames.
- A log node that is saturated by a drain has twice the rows queued before a producer's batch.
- A job with a partition that lags by 10,000 records sends a barrier up to 150 ms later.

## On one host

The kernel had no `netem`, and other work and steal took much of the host's CPU time. So these single pairs on 8 CPUs show no regression, and nothing more. All were exact.

| | before | now |
|---|---|---|
| `benchmarks/drain` with 6 workers, forced into two cells with the budgets of 150; events/s | 420,000 | 443,000 |
| its workers' and log loops' CPU time, µs per event | 4.3; 2.1 | 4.1; 1.8 |
| `benchmarks/isolation`: the live job's P99 in the median second, alone and beside the drain, ms | 708; 461 | 372; 268 |
