# Mesh, grid or cells

**Problem.** An epoch sends a barrier on every link in each of two rounds, whatever the rate. A mesh of 150 members has 22,350 links.

`benchmarks/compare benchmarks/suites/routing --repeats 1`, whose switch was removed after release 0.2.0: 50,000 events/s, a fixed 25 ms epoch, C1 only, the log in memory, on a 32-core host
with about 4 cores of other work. One run each, so only the large differences count. Latency is in ms.

| workers | routing | frames a member sends per epoch | worker cores | P50 | P99 |
|---|---|---|---|---|---|
| 8 | mesh | 14 | 1.5 | 101 | 227 |
| 8 | grid, 3 columns | 8 | 1.6 | 103 | 285 |
| 32 | mesh | 62 | 7.6 | 117 | 165 |
| 32 | grid, 6 columns | 20 | 5.4 | 109 | 137 |
| 150 | mesh | 298 | 21.6, saturated | 603 | 895 |
| 150 | grid, 13 columns | 46 | 17.3, saturated | 321 | 495 |

**First choice.** A mesh up to 16 members, where the grid saves nothing, and a grid of ⌈√n⌉ columns above. 16 itself was not measured.

**Wrong guess.** A program that only exchanges these frames needs 8 cores for 150 processes at 25 ms, and the engine was expected to be near that. It needs
16 cores at 60 ms, five times as much per epoch. The profile is flat: a data loop wakes about 25 times per epoch and each wake-up takes 220 µs, spread over
the kernel, Netty and the frame handling. The likely cause is that 150 JVMs evict each other's code from the caches; no cache counter was read.
On hosts with ten workers each, the same 150 workers use 21 cores at 2M events/s.

**Timers that added load.** A source fetched every 50 ms without an epoch, and a hop flushed after 3 ms per peer. Both are shorter than a stretched epoch, so an
overloaded group sent extra frames. With 150 ms and 8 ms, one run of 150 workers went from 16.8 to 15.9 cores and from a P99 of 452 to 422 ms, which is within the noise.

## Cells replace the grid

A grid still sends 2n√n frames per round, each of a few hundred bytes. A message costs the same whatever its size, so it is cheaper to copy the bytes once more: members send one frame to
their cell's relay, relays form a mesh, and each relay sends one frame to each of its members. That is 430 frames instead of 3,450 at 150 members, and a relay handles as many as every member did before.
The grid's last commit is the parent of `9413cec`.

| 150 workers, one run each | routing | worker cores | epoch | each shuffle, P50 | P99 of rows |
|---|---|---|---|---|---|
| one host, 500K events/s, this change alone | grid | 16.7 | 60 | 58, 48 | 863 |
| | cells | 12.6 | 60 | 43, 42 | 690 |
| one quiet host, 50K events/s, later code | mesh | 21.3 | 90 | 84, 107 | 603 |
| | cells | 8.7 | 45 | 5, 6 | 267 |
| 15 hosts, 2M events/s, different days' hosts | grid | 21 | 60 | 19, 21 | |
| | cells | 15 | 41 | 9, 9 | |

On several hosts a cell is a host, so one hop crosses the network instead of two.

**Wrong guess:** an eighth of the frames would remove most of the fixed cost. It removed a third; [the rest](epoch-cost.md) was elsewhere. With 16 members at 2M events/s, cells of four used 6.3
cores against the mesh's 6.5, which is noise, so small groups keep the mesh and its single hop.

**The price.** A relay carries its whole cell's bytes in both directions, so wide records reach a network limit √n times sooner. A member has one outgoing channel, so a receiver that stops reading
blocks that sender's other destinations too; the epoch waits for that receiver in any case. With one worker per host, a record crosses the network three times instead of twice.
