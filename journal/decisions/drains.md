# Leaving a drain alone

## Problem

At 2M events/s, two exclusions for slowness and a balancing move interrupted one drain (S2). Each restart reads the uncommitted backlog again. Workers had no notion of saturation, and a log node that starts during a backlog has no usual rate (A45).

## Options

| protect a job | outcome, by reasoning |
|---|---|
| while it is delayed | a slow node causes the delay that protects it |
| while its unread input shrinks | by any amount, a slow node could stretch a drain to hours. And the sum is unknown for a second after each restart |
| while the lag of its rows is below its recent peak | the lag falls at every commit, also while the job falls behind |
| **while the lag at its commits, or the unread input, shrinks at a rate that ends it within 2 minutes** | chosen. The full-size drain had about 55 s to go. The unread input covers late records with one effective time |

The higher delay limit of a backlog stays: it covers restores, backfills and a backlog that still grows. Moves are stricter than exclusions, and also wait while the job falls behind, since a hold ends in a drain.

**Wrong guess:** one balancing move in 5 minutes, whatever the reason. `WorkerFailureTest` then found a restarted worker idle. A worker that has joined now lifts the limit, which remains for the returns from exclusions that made S4's moves.

None of this was run at full size. The coordinator now logs the delay and the median of each slow node, which the 31 exclusions of S4 lacked.
