# How a coordinator returns with an intact, empty or old disk

**Partly superseded** by [coordinator-damage](coordinator-damage.md): a new group starts from the union of the stored logs.

## Problem

Raft assumes that a voter never forgets. A coordinator cannot tell an old data directory from a current one, and Ratis 3.3.0 lets
it vote and acknowledge at once. With commits on A and B only, B reset and A down, B and C elect a leader without those commits.

## Options

The first three were reasoned about from Ratis's source and not built.

1. **Same peer id, with vote requests filtered until it has caught up.** It would still acknowledge a deposed leader, having
   forgotten its term. The leader's `matchIndex` for it never decreases, so forgotten entries keep counting.
2. **Restart as a listener.** Replaying an old configuration that names the id as a voter promotes it.
3. **New peer id only when the disk is empty.** This misses the old disk.
4. **Chosen: every start is a new incarnation**, with a new peer id and new Ratis storage. Ratis is never restarted on stored
   state. A leader admits the incarnation through `setConfiguration`. Without a leader, all coordinators found a new Raft group,
   whose initial snapshot is the most complete stored log, uncommitted entries included. A survivor of a lost majority retires its
   incarnation, so first start, power loss, two of three restarted and a crash during a rejoin are one case. `RecoveryPolicy` has
   the rules and the argument.

The cost: a restart copies the whole state, and after a full outage two of three coordinators are not enough without the operator.

## What was wrong on the way

- *A new peer id is enough.* It is not. Ratis never compares a request's recipient with its own id, so the new incarnation on the
  same port would answer for the old one. `RecipientFilter` rejects those requests.
- *One status from each coordinator is enough to found a group.* A coordinator can report, then join a live group and commit. The
  founder needs one instant at which all were unused, which two overlapping reports from each prove.
- *The founder can start alone and add the others.* Rejected by reasoning: a paused founder would later create entries in a second
  group, which could outrank the real one.
- Ratis accepts a snapshot while its division is starting, and fails with "log is uninitialized" after changing its role. This
  showed as errors in the logs of real processes; requests are now refused until the start is complete.
- If the appender of a joining peer throws, Ratis does not restart it, finds no lagging follower, and adds the peer without an
  appender. One fault run left a coordinator recovering until it timed out. A join without progress now starts again after 10 s.
- Ratis does not sync a received snapshot, so the state machine does it before the acknowledgement. Power loss on a real host
  has not been tested against this.

## Evidence

`RecoveryModel` runs the production policy on a model of Raft, with pauses, delayed reports, crashes, and a minority of old disks.
3,000 seeds each for 1, 3 and 5 coordinators kept every commit and recovered. Faults put in on purpose:

| fault | result |
|---|---|
| found a group from a majority instead of all | fails at seed 16 |
| no common instant | fails at seed 136 |
| generation from the best log only, not from every generation used | not caught in 1,000 seeds; the rule rests on reasoning |

`RatisMetadataLogTest` covers each case on real Ratis servers. A throwaway driver also ran separate JVMs at 100 commands/s under
SIGKILL, SIGSTOP and empty or old disks, with a snapshot every 128 entries. Its last run had 53 faults on 3 coordinators and 50 on 5,
and no command was lost or reordered. That host was overloaded twice over, and the slowest return to full health took 22 s. On a
quiet host it takes 2.6 to 4.1 s, mostly JVM start.
