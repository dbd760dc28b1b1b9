# Choosing the end of a broken path

## Problem

`StallDetector` voted among the waits of one attempt, broke ties by name, and forgot everything at the restart. A job on two workers has only ties, so it excluded four healthy workers in turn (G62).
Three more rules chose between a worker and a log node (G63), and a fourth, with a weight of 1.5, between the ends of a closed connection. Every exclusion ended after 30 s, whether or not the path worked (G64).

## Options

| option | outcome |
|---|---|
| keep the members' reports as pairs of hosts for 60 s, and exclude the host with the most counterparts | kept as the base, and all that applies before cluster version 8. By reasoning it does not suffice: after a wrong first guess the job may run inside the cut-off host, so the healthy one stays excluded. And the job returns to the broken path after each exclusion, at two restarts each time |
| preloading workers report their paths | not built. A preload uses only the log, and a worker that gets only a source task has none |
| a worker keeps checking a path that it has reported | not built. It needs no new message, but a worker cannot know that its peer is gone, and would probe that address forever |
| **the coordinator asks any worker to check any path** | chosen. It decides a tie before the first restart, prolongs an exclusion, and precedes a planned move |
| never execute a move whose preload has timed out | not built. The checks find a cut, and state that takes over 10 minutes to load would never leave a drained worker |

The choice is a greedy vertex cover over hosts, so several faults at once need no further rule. A tie between a host and a log node goes to the log node, since that restarts nothing.

A member's own check succeeds at the first of ten handshakes, so that packet loss accuses nobody. The coordinator's check needs 13 of 20: it runs only after a report, a stall of 3 s or before a move, and must see loss to name its end.

## What failed

With 50% loss between one host and one log node, the members' `stalledMs` stayed low, and the last rule of `StallDetector` restarted the job for the log node that it had already excluded. That rule now waits for a diagnosis too.

A stalled member lists every log node with a pending request, so a timeout also accused the one that it could reach. Such a path is now dropped if it passes its check and another of that worker fails.

## Costs and limits

- Two message types. A decision among workers waits for the diagnosis: 250 ms for a cut, and up to 650 ms for loss.
- A path that passes handshakes and drops large packets has only the members' evidence, and can cost three restarts.
- A new active coordinator inherits the exclusions but not the paths. An exclusion then ends on time, until a move's check or a member finds the path again.
