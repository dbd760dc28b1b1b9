# Keeping the load on its schedule beside 150 workers

**Problem.** On one 32-core host with 150 workers, `gangway load` fell behind its schedule, with release 0.2.0 too. Each row is one run.

| state | result |
|---|---|
| one queued object per delayed send | three of four runs did not end within 110 s; unique rows were over 50 s old |
| delayed sends in primitive arrays | 2M events/s ended, with a schedule lag of 16 s at P99 and 4 cores of steal |
| also `nice -10` for the clients | lag 1.2 to 1.8 s |
| also a session with niceness -15 for each client, and one producer per 250K events/s instead of 400K | lag 60 to 93 ms |

`nice` acts only within an autogroup, and every node has its own. The last two changes were made together.

**Open.** With the load on schedule, P99 at 2M events/s was 928 ms above a floor of 261. Every step waited 100 ms or more at the median, with 25 cores busy. Whether the
clients' priority now delays the log nodes was not tested.

Under overload, `card-counts` lagged twice as far as the other topics (46 against 21 s), which 0.2.0 did not do. Deferred key groups are the suspect; it was not traced.
