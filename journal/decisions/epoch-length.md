# The length of an epoch

**Partly superseded** by [positions](positions.md): rows no longer wait for an epoch.

**Problem.** A row waits up to one epoch, and each epoch costs messages, syncs and a Raft commit whatever the rate.

`benchmarks/compare benchmarks/suites/epoch-length --repeats 1`: 8 workers, 300,000 events/s, three replicas in memory, on 16 cores of a busy host. One run each.
Latency is in ms. The CPU columns have a clear trend; the P99 differences are within the noise.

| epoch | P50 | P99 | worker µs/event | engine µs/event |
|---|---|---|---|---|
| 5 ms | 98 | 124 | 11.5 | 28.9 |
| automatic (11 ms) | 96 | 158 | 9.7 | 27.3 |
| 25 ms | 95 | 131 | 6.7 | 21.0 |
| 50 ms | 127 | 144 | 5.2 | 16.3 |

**Choice.** The interval starts at 10 ms for up to 16 members and grows to 25 ms at 150. Latency ranks above CPU, and on quieter cores 10 ms gave a P99 of 102 ms.
The table suggests that 25 ms would save 30% of the workers' CPU for little latency on a busy host; that needs repeated runs on a quiet one.

**Stretching.** With a fixed interval, a host that is short of CPU fills the four permitted epochs, and each row waits behind all of them. So the interval follows half
the median time from close to commit, up to 60 ms. It was not measured by itself. It also stretches when commits are slow because of the network, as with 150 workers on
several hosts, where it adds up to 35 ms of waiting and saves only CPU. On 15 hosts the interval then sat at 41 to 58 ms, and a fixed 25 ms left every step's time unchanged.

So the interval now follows a third of the commit time, and the cause is told apart by placement: members that share one host start from a longer interval, 45 ms for 150. There the earlier rule had settled at
43 ms. A search for the interval with the lowest latency was only reasoned about: on noisy hosts it would wander.

**Clock entries.** A quiet input shard first wrote one every 4 ms while it had readers: 750 syncs a second over its three replicas. Now the first fetch of an epoch
asks for one. The count follows from the design; the CPU gain was not measured alone.

[publish-before-commit.md](publish-before-commit.md) measures what the commit round itself costs.
