# Commit latency and failover of the metadata log

Every output row waits for one Raft commit, and no job commits while there is no leader. The figures are from three JVMs on one
shared 32-core VM, with commands of 2,000 bytes and a throwaway driver. "Busy" means a load average of 60 to 97 from other work,
with disk stalls of over a second.

## Commit latency

| host | commands/s | P50 | P99 |
|---|---|---|---|
| load average 8 to 13; one `fdatasync` alone had P50 1.4 ms, P99 7 ms | 100 | 4.8 to 9.8 ms | 10 to 31 ms |
| busy | 40 | 21 and 301 ms | 0.2 and 1.4 s |

The first row is the range of six periods of 15 s in the JVMs' first minute, two of them with C1 only. The floor is one sync and
one round trip. A coordinator should not share a disk with a saturated log.

Commit index entries are off, which saves one sync for each commit, and so is the appender's 1 ms minimum wait. Both were decided
from the source; their separate gains were not measured. So was turning off the composing of appends, which would acknowledge a
resent, longer batch without storing it.

CPU is the weak point. At 100 commands/s a follower used 33 to 58% of a core and the leader 61 to 68%, after half a minute.
A commit wakes about 12 threads on a follower and 30 on the leader, and a wake-up cost about 100 µs on this VM. At 1 command/s each
used 10%, with JIT compilation still under way. A Ratis transport on the runtime's own connections would save the gRPC half of
the wake-ups; it was not built.

## Failover

Longest gap between commits, eight faults each:

| election timeout | host | SIGKILL of the leader | SIGSTOP of the leader |
|---|---|---|---|
| 300 to 450 ms | quiet | 225 to 476 ms | 443 to 780 ms |
| 300 to 600 ms (chosen) | busy | 307 to 543 ms, and once 2,195 ms | 444 to 1,203 ms |

A Ratis follower sleeps for whole timeouts, so it notices silence after one to two of them. A closed connection is therefore
detected separately, by a status poll every 100 ms, and the follower with the most complete log starts an election at once. The
SIGSTOP column shows what the timeout alone gives.

The upper bound is also the longest wait for a vote, which includes a sync. With 450 ms, and 100 to 300 ms for the first
election, five coordinators on the busy host took 9 s and 11 terms to get a leader, so both were widened.

A leader with a hung disk keeps sending heartbeats, so it hands over when its proposals stall. With a limit of 1 s, stalls of the
busy host's shared disk caused two transfers in one short run, which could not help. The limit is now 3 s. A hung disk has not been
tested on real processes.

After a SIGSTOP of 100 s, longer than Ratis's default close threshold, the former leader caught up from a snapshot and took part in
a failover of 207 ms three seconds later.

## Partitions

With network namespaces, a replica cut off for 15 and 30 s caught up 12 and 24 s after the link returned: Ratis keeps its connection,
and TCP had backed off. The connection is now replaced when the status poll succeeds again, which gives 1 to 4 s. Most of that is
Ratis waiting 3 s for the old channel to close.

## A wrong guess

One network thread for each gRPC role, to save threads, made every close wait 2 s for Netty's quiet period, and the Ratis tests took
113 s instead of 70 s. The shared default group starts its threads lazily anyway.

## Directory syncs

Ratis 3.3.0 syncs the content of its open segment and of its metadata file, and nothing else.

| unsynced operation | consequence of a power loss | now |
|---|---|---|
| the rename of the file with the term and the vote | none: a restarted replica has a new peer id, and never reads that file | |
| creating a segment | acknowledged entries in a file without a name | synced before the first acknowledgement |
| truncating and renaming a segment | a discarded suffix could return, and be read in place of the entries that replaced it | the same |
| installing a snapshot | the entries that follow have no base | synced with the first of them, and when it is loaded |

The state machine's `flush` hook runs on the log's thread before each sync. Syncing the directory there every time would force a journal commit per entry on ext4. A list of names misses a truncation that
creates the same name again, and a modification time is too coarse. So the open segment's inode is compared, and held open so that it is not reused. That costs 2% of the coordinators' CPU.
This was established by reading and has a unit test; no file system that loses such a name was tried.

## CPU

Three coordinators at 100 commits/s, side by side with the earlier code on 8 busy cores, 35 s after the start. Cores in total, and in brackets those of the JIT compilers:

| | run 1 | run 2 | run 3 | context switches per second |
|---|---|---|---|---|
| before | 1.12 (0.45) | 1.30 (0.41) | 0.87 (0.25) | 5,300 to 5,800 |
| after | 0.51 (0.11) | 0.65 (0.13) | 0.47 (0.10) | 4,400 to 4,800 |

Three changes were made together: compile thresholds of a fifth, gRPC handlers on the network thread, and status polls every 500 ms while all is well, with a closed connection noticed from the channel's state.
Most of the gain is earlier compilation, so it shrinks with time: the earlier code was at 0.53 to 0.66 cores without the compilers after 4 minutes. gRPC and its Netty are 37% of what remains, and futex calls 25%.

- **The lower compile thresholds were removed again**, so the table overstates what remains: about a sixth fewer context switches, whose CPU was not measured by itself. They made elections slower
  (below), and the compilers of three idle coordinators still used 0.37 cores a minute after the start.
- **C1 alone** stayed at 0.77 cores where the default reached 0.53, and its elections were no faster.
- **Elections were slower at first.** From the kill to an active leader, on 6 cores each: 152, 202 and 168 ms before; 246, 319 and 175 after; 196, 254 and 143 with the default thresholds;
  271, 298 and 290 with gRPC's executor. One cause was a poll of the other follower that was outstanding when the election needed a newer one; that is fixed, and was not measured again.
- **A transport of blocking sockets** would remove about half of the wake-ups. It was not built: Ratis pipelines appends only over gRPC, so a follower's slow sync would delay heartbeats.
