# Detours around a late shuffle connection

## Problem

On [150 separate hosts](../measurements/separate-hosts-0.6.0.md#the-tail), about every 7 s one connection delivered nothing for 330 to 390 ms, while both hosts went on with their other peers.
Every row waits for each of the shuffle's 400 connections, so that was 4% of the rows. A lost last packet does the same on any network. A second connection between the same hosts would share the delay.

## Options

Only the last was built.

| option | judgement |
|---|---|
| send everything on two paths | no delay at all, for three times the messages and bytes |
| the receiver asks for a missing barrier through a third member | free in the usual case, if a hop has many senders. The last hop has one, and had most stalls. There a member cannot tell a late link from late input, so each late barrier would make all members ask |
| read the kernel's unacknowledged bytes | no message, and no reaction to a busy peer. But Linux delays acknowledgements by up to 40 ms, Netty reports only a count of segments, and a proxy hides the path |
| one relay for both rounds | half the connections, so half the stalls, which is still 2% of the rows. The reader's host would carry both rounds |
| members send directly to each cell's relay | one hop less, for 1,800 connections instead of 270 on the first two hops |
| **the sender lacks an acknowledgement, and duplicates through a third member** | one rule for all hops and for credits. The direct connection still carries everything, so exactness needs only a sequence number |

## What each part gains

`SteadyGroup` in the simulator: 150 members, two rounds, a barrier every 20 ms, 1 ms for each hop, 30 s. A random connection stalls for 50 to 150 ms twice a second, and for 350 ms every 7 s. Times are ms from a barrier's start
to its end at each member; the median is 8 in all rows.

| variant | frames per barrier | P99 | maximum |
|---|---|---|---|
| no detours | 683 | 300 | 344 |
| **as built** | 869 | 38 | 39 |
| without the peer's detour in the other direction | 871 | 38 | 79 |
| every frame requests an acknowledgement | 1,345 | 18 | 19 |

The added frames are nearly all acknowledgements. Half a round's come from the first round's last hop, which has no reverse traffic, and the others from relays whose frames cross. The last row gains 20 ms in the rare stall for 55% more frames always, so it lost.
Members of one host request nothing, so one saturated host sends what it did before.

With several members on a host, one barrier could wait for three timeouts in series. So a member starts the detours to all members of a late host together.

**Wrong guess:** that a timeout which grows at each expiry is a sufficient budget. With a round trip of 500 ms on every link, it decayed as fast as it grew, and the detours carried 195% of the direct bytes; with 50 ms, 13%.
Following two successive round trips brought both under 1%. A token bucket cut the 59% of a group with constant stalls to under 14%, which is a sixteenth on each of two hops.

## Real processes

`benchmarks/run --workers 18 --rate 5000 --separate-hosts --fault stall:all-workers@40+39`, with one log node in memory, barriers every 20 ms and C1 only, on four cores of a busy host. The fault drops one connection's packets for 350 ms every 1 to 3 s, which TCP
turns into 600 ms. Three alternating runs, all exact; `c1adb6ef` against its parent.

| | P50 | P99 | longest time without a row |
|---|---|---|---|
| without detours | 97, 101, 96 | 681, 731, 700 | 774, 869, 761 |
| with them | 92, 96, 94 | 113, 125, 116 | 108, 140, 107 |

## On 150 hosts

One traced run of 48 s at 2M events/s without detours had 28 delays above 150 ms on the last hops, up to 412 ms. They came in bursts: seven connections of different cells within 20 ms. One with detours had none, and was exact.
It had 7,338 detours, with a median of 5 ms and a maximum of 416. They duplicated about 1% of the frames, and 1,104 of the 17,864 duplicates arrived first. None reached a limit. That run preceded the budget above.

**Wrong guess:** one member seemed to have a slow link all the time. Its clock was 16 ms ahead, and another's 46 ms behind, which showed as a barrier that arrived before it was sent.

## What remains

- A stall still costs 10 to 35 ms, and more if no further frame follows to make the request.
- A paused relay costs its pause, like any member, since all rows wait for its own deduplication. A detour cannot change that; [two copies](../../docs/job-file.md#two-copies) do.
- The third member's own path may stall in the same burst. The detour does not try another.
- A lasting cut between two workers is detected 2 s later, during which the job runs normally. One run that dropped a single connection's packets for 12 s had one restart, and was exact.
