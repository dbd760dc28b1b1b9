# Saying whether results are on time

## Problem

With two of three log nodes killed for 45 s, the page showed a green `RUNNING` and "P99 195 ms". Both were true of the past: no task had failed, and the last
256 latency samples never expired. Every health signal came from work that completes, so a stall produced no signal at all.

## Options

| option | verdict |
|---|---|
| let the samples expire | needed, but a missing latency does not say since when or why |
| a job state such as `STALLED` | rejected: the states drive scheduling, and a log outage must not restart a job |
| list the known faults and report any of them | rejected: a fault that is not on the list looks healthy |
| compare the committed watermark with the clock, and use the faults only to explain | chosen |

The limit is `max_out_of_orderness` plus 1 s. On a local cluster at 500 events/s with `max_out_of_orderness: 500ms`, the healthy lag was 600 to 640 ms.

The start of a delay cannot be derived from the watermark, because the lag shrinks during a catch-up. So delays are stored in the metadata, as are outages and
failovers. That costs one command at the start, one for each new cause and one at the end, and a new coordinator continues the open entries.

## Wrong guesses

- The first version used the log's clock only while a log node was alive. A coordinator whose clock was 5 minutes behind then reported `ON_TIME` with all log nodes dead.
  It now keeps the last offset.
- A topic without records looked delayed for ever, because its watermark trails the clock by `producer_timeout`. That would have raised the alert for every job before its first input.
- A recovery repeated one cause three times in the history, with fewer nodes down each time. Causes that start alike now count as one.
- The slowest worker was the one that finished a barrier last. The others wait for a slow worker and finish as late, so it is now the one with by far the most time in its operators.

## Check with real processes

3 coordinators, 3 log nodes and 3 workers with `replicas: 2`, Chromium and Prometheus 2.42. 25 s after two log nodes were killed, the page said "delayed for 23.3 s" and named
both, the latency was unknown, and `GangwayResultsDelayed` was firing with the same cause. After the active coordinator was killed too, the page had moved to its successor
within the first second, and the duration continued. With mutual TLS and a paused coordinator, the page kept its last verdict for about 3 s, and was on the successor after 5 s.

The page's refresh updates nodes in place. Pausing it while text is selected would have been simpler, but a forgotten selection would then keep a green verdict on the screen.
