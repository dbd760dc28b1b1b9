# Steps of the wall clocks

## The problem

The log's clock was the median of the wall clocks, and a shard's clock never decreases. Two clocks that were two days ahead for 3 s therefore deleted a 24 h topic, and made every
later event `expired`, for two days.

## Options

| option | result |
|---|---|
| follow the monotonic clock only | after a paused VM the log stays behind for good, and every event is `future` |
| adopt any step that lasts | a lasting misconfiguration of the log nodes does the old damage, only later |
| ask the coordinators' clocks | they often share the log nodes' hosts and time source |
| **ignore steps until the producers share them** | chosen: event times come from the producers, so theirs is the clock that matters |

Adoption is irreversible, so it waits 10 s. Producers that share the step are refused retriably meanwhile, since accepting them would class their records as `future`. That refusal is limited
to steps over 30 s: after a smaller one, a retried batch soon has the timestamp of the old clock, and would count as evidence against the step.

A paused VM and a wrong step look the same, so retention counts neither. The skipped periods travel with the clock votes and are stored per node, because a new leader of a shard cannot tell a step from downtime.

## Downtime is a step

A restart of all log nodes with stepped clocks [deleted every record](../bugs/clocks/bug-restart-after-clock-step-deletes-records.md).

| option | result, by reasoning |
|---|---|
| store the ignored step, or compare with the host's uptime | misses a step during a reboot |
| ask the coordinator or the producers | one time server can mislead them all |
| count only the time since the start | a log that restarts daily deletes nothing |
| **store the time up to which all steps are known, every 5 s** | chosen. At a start, the rest is a step, unless a peer has accounted for it |

**Cost.** A restart of the whole log keeps records longer by its downtime and up to 5 s. One without any stored time, as from 0.6.0, keeps them for up to one more retention period.
Each log node replaces one small file every 5 s.

**Wrong guesses.** Dropping the shortest steps from a full list let 300 steps of 400 ms add up. And running nodes must not rely on each other for small differences, since neither would record them.
