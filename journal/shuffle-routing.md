# Mesh or grid

**Problem.** An epoch sends a barrier on every link in each of two rounds, whatever the rate. A mesh of 150 members has 22,350 links.

`benchmarks/compare benchmarks/suites/routing --repeats 1`: 50,000 events/s, a fixed 25 ms epoch, C1 only, the log in memory, on a 32-core host
with about 4 cores of other work. One run each, so only the large differences count. Latency is in ms.

| workers | routing | frames a member sends per epoch | worker cores | P50 | P99 |
|---|---|---|---|---|---|
| 8 | mesh | 14 | 1.5 | 101 | 227 |
| 8 | grid, 3 columns | 8 | 1.6 | 103 | 285 |
| 32 | mesh | 62 | 7.6 | 117 | 165 |
| 32 | grid, 6 columns | 20 | 5.4 | 109 | 137 |
| 150 | mesh | 298 | 21.6, saturated | 603 | 895 |
| 150 | grid, 13 columns | 46 | 17.3, saturated | 321 | 495 |

**Choice.** A mesh up to 16 members, where the grid saves nothing, and a grid of ⌈√n⌉ columns above. 16 itself was not measured.

**Wrong guess.** A program that only exchanges these frames needs 8 cores for 150 processes at 25 ms, and the engine was expected to be near that. It needs
16 cores at 60 ms, five times as much per epoch. The profile is flat: a data loop wakes about 25 times per epoch and each wake-up takes 220 µs, spread over
the kernel, Netty and the frame handling. The likely cause is that 150 JVMs evict each other's code from the caches; no cache counter was read.
On hosts with ten workers each, the same 150 workers use 21 cores at 2M events/s.

**Timers that added load.** A source fetched every 50 ms without an epoch, and a hop flushed after 3 ms per peer. Both are shorter than a stretched epoch, so an
overloaded group sent extra frames. With 150 ms and 8 ms, one run of 150 workers went from 16.8 to 15.9 cores and from a P99 of 452 to 422 ms, which is within the noise.

**Not tried.** Sleeping a few milliseconds between polls, so that one wake-up reads several frames. Aligning grid rows with hosts: members are in host order
at first, but the row length is ⌈√n⌉, not the host's size.
