# The corrections topic, and its independent checks

[Corrections](corrections.md) has the engine's side. This entry has the topic's life, and the checks that share no code with the engine.

## A topic that old job files do not name

Every job file of 0.5.0 gets one more topic. Scripts and certificates that do not know it must keep working.

| problem | tried | result |
|---|---|---|
| the default name is in use, by a user's topic or by an earlier job of the same name | refuse, as for other outputs | breaks "cancel, delete the outputs, submit again" |
| | a number, as in `NAME-corrections-2` | chosen. `job submit` prints it |
| a script deletes only the topics that it knows | delete the topic only when a job of the same name needs it | each ended job kept its shards. The test of 600 jobs with unique names did not end in 12 minutes |
| | delete it with the job's last other topic | a stock client that lists all topics and deletes them got `UNKNOWN_TOPIC` for it |
| | delete it at the next submission, once its job has ended and its row topics are deleted | chosen. Both scripts work |
| `consume:card-*` matches `card-velocity-corrections`, which has merchant rows too | grant by the topic's name | leaks rows, and gives existing consumers no access |
| | require a grant for every row topic | chosen. The topology carries the row topics |

A first design stored a start time for the corrections of an upgraded job. Treating the upgrade as an update of `max_lateness` from 0 replaced it, and made that field updatable.

## Starting again with new changelogs

After lost state, a job starts as if with `start_from`. Corrections reach back further than rows, so the job reads `max_lateness` more. If retention
has deleted that input, a correction would replace a right count by a partial one. The first commit shows how much is deleted. The coordinator then
withholds the next commit, raises the stage's `correctionsStart`, and restarts the job.

## Two oracles

| check | method | covers |
|---|---|---|
| `verify`, also in the simulation, the fault matrix, `demo` and `chaos` | recounts each affected key before and after a round. The differences must be exactly that round's corrections | all rule kinds, rounds, updates, the `not corrected` notice |
| the promise check | applies the corrections in order, and knows no rounds. Each must change a value, and the end result must be its own plain recount | counts, both `emit` modes |

The verifier's own tests compare it with a third, brute-force model. It keeps 8 bytes per event and stage for `max_lateness` plus a window, and scans them once per step that has late records.

The checks found one fault. A stage that was removed and added again continued its rows with no gap, but lacked 13 corrections of the round in which it was removed,
and would have corrected none of its earlier rows. It now inherits the removed stage's `correctionsStart`. A stage with new sizes cannot: its state does not define the former rows.

## Results

All runs had 4 cores of a VM whose other 28 cores ran builds and clusters, with a load average of 60 to 380. None is a run on idle CPUs. Each line is one run.

| check | corrections | result |
|---|---|---|
| simulation, 72 seeds, 1,462 faults | not counted | all pass |
| promise check `producer-pause`, seed 1 | 67,345 | no violation |
| promise check `log-failover`, seed 1 | 75,520 | no violation |

The fault matrix ran with `--before 12 --after 15`:

| load and fault | records | differing and missing first rows | corrections | late: sent late, unexplained | verdict |
|---|---|---|---|---|---|
| `standard kill --rate 10000` | 557,140 | 0, 0 | 0 | 0, 0 | `EXACT` |
| `java-keyless kill --rate 4000` | 365,435 | 1,662, 20,856 | 43,478 | 10,641, 4,614 | `LATE_UNEXPLAINED` |
| `librdkafka-keyless pause-5`, with 8 busy loops on the same cores for its first 150 s | 3,077,374 | 7,193, 122,461 | 252,053 | 85,632, 13,186 | `LATE_UNEXPLAINED` |
| `java-keyed pause-5`, `librdkafka partition-20` | | | | | no result: stopped after 200 s, which the previous line's run also exceeded |

In the three finished runs, rows plus corrections equalled the plain recount, and no record was beyond `max_lateness`. The unexplained late records were not compared with 0.5.0 under the same overload.

## More seeds

Seeds 101 to about 1,100 ran on the merged code: 1,000 passed, and seed 501 failed. A stage was removed during its fill, and added again before that switch had ended. The switch
raised the start of its rows, and with it the start of its corrections, although the earlier rows had the same sizes. `PendingRowsTest` has the case, which failed before the fix.

## Late records beside 0.5.0

`tools/fault-matrix/run LOAD FAULT --producers 40 --rate 600 --source max_out_of_orderness=150ms`, with `d2927f05` and 0.5.0 at the same time, each on four cores of a busy host.
The cores were too few for the Java fleet, so most late records left their client late, and all but three runs had unexplained ones. The librdkafka load used 2.0.2, which gives no evidence of a redirect.
In every run of 0.6.0, rows plus corrections equalled the plain recount.

| load and faults | late records, 0.5.0 | 0.6.0 | stall in s, 0.5.0 | 0.6.0 |
|---|---|---|---|---|
| `java-keyed partition-permanent` | 814; 1,104; 1,367 | 277; 544; 1,046 | 75 | 75 to 76 |
| `java-keyless partition-permanent` | 1,104; 200 | **1,891; 256** | 75 | 75 |
| `java-keyed pause-5` | 363 | 69 | 7.8 | 8.3 |
| `java-keyless kill pause-5` | 1,170 | 321 | 7.7 | 9.6 |
| `librdkafka partition-20` | 16 | 14 | 33 | 32 |
| `librdkafka-keyless pause-5` | 0 | 0 | 8.0 | 8.7 |

Both keyless runs with a silent host had more late records than 0.5.0. The hold is the same in that case, and one release's runs differ by a factor of five, so these runs cannot show a cause.
