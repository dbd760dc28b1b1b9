# Capacity on the web page

With 80% of the events on one card, neither the page nor `job status` named a hot worker or partition, and no node showed its use against a limit. This entry was written afterwards, from commits `b4cd4263` and `36b36b50`.
It has no record of other attempts, and the cost of the counters was not measured by itself.

| question | choice | reason |
|---|---|---|
| what is hot | key groups and partitions, never keys | a key is a card number, and anyone who may read the status would see it |
| where it is counted | in the window operator, as the sum of each entry's events | deduplication combines a hot key's events before the shuffle, so a count of entries or bytes would hide it |
| what a member reports | its three highest rates for each stage, and their total | the three highest of the job are among those, and the message does not grow with the key groups |
| which CPU figure | the process's cores, and its busiest thread | a data loop or a log node's loop is saturated at one core, however many others are idle |

Two alarms were wrong:

- **"The disk lasts 5 min", with 723 of 800 MiB free and 49 KB/s of growth.** The estimate adds the output that unprocessed input will cause. That input includes the whole segment in which a job stands, so it rose in a step after a restart.
  Now only bytes that were appended since the start count.
- **A P99 of 6.72 min while rows were on time.** The input that a new job reads back had counted as output latency.
