# Restarts that pay

## Problem

In a traced run at full size, three of 15 worker hosts made about 85% of the critical path beyond the disorder. They lost 4.6 to 5.3 cores and received 1.3. One was never excluded, and two only in part.
One exclusion ended on time and was repeated a second later, and a resume put tasks on all three again. An earlier run had 8 restarts for slow workers and 10 for balance in 25 minutes.

## Leaving hosts out

| option | outcome |
|---|---|
| exclude a starved host | rejected: an excluded worker's slots admit no job and replace no lost worker |
| keep one host's slots spare besides | rejected: the loss of one worker would then bring a whole starved host back |
| move off starved hosts at every restart after a failure | rejected by reasoning: their key groups would restore inside the stall |
| **omit their idle workers while no job needs the slots, and take tasks off by a planned move** | chosen. It stores nothing, so a new coordinator finds the same hosts |

A model replayed 640 s of the recorded steal. Cells are the mean of the highest wait factor in use, which is 3.77 with all hosts.

| hosts left out | a move at most every 60 s | 120 s | 300 s |
|---|---|---|---|
| 2 | 2.79 | 2.68 | 3.04 |
| 3 | 2.39 | 2.78 | 2.95 |

The production nodes ran in the simulator with 15 worker hosts, which paused at random by that steal, for 400 s. The simulator has no compiler and little state, so its restarts are too cheap. Cells are two seeds, in ms.

| | P50 | P99 | restarts |
|---|---|---|---|
| no remedy | 156, 146 | 494, 481 | 0, 0 |
| exclusions only, as before | 133, 111 | 374, 294 | 7, 3 |
| hosts left out from a wait factor of 0.5, over 40 s (`65234df5`) | 109, 107 | 299, 279 | 5, 5 |
| **from 0.2, over 4 s** (`1ce30a8f`); the first seed only | 109 | 305 | 10 |

**Wrong guess:** that a wait factor below 0.5 is harmless, and that 40 s of evidence is cheap. On calmer hosts, rows suffered for 23 s before an eviction at a factor of 0.66, on a host that had been starved for 160 s.
The limit is now 0.2, two samples suffice, and a move costs a quarter as much. On the heavier steal of the simulation that gained nothing, for twice the restarts.

**Wrong guess:** that replacing the worst host pays if the next worst is a fifth better. In one run at full size, five to seven of 15 hosts were starved at a time, and nine such moves came in 330 s.
Cells are the P99 of the card rows in ms: the median second of the ten before, the worst second at the switch, and the median of the ten after.

| second | 42 | 102 | 126 | 162 | 191 | 215 | 241 | 281 | 325 |
|---|---|---|---|---|---|---|---|---|---|
| highest wait factor, over the next | 1.3 | 1.7 | 2.8 | 1.5 | 1.8 | 1.9 | 1.5 | 1.5 | 1.5 |
| before | 832 | 286 | 372 | 490 | 543 | 917 | 420 | 473 | 474 |
| switch | 1,927 | 534 | 517 | 1,885 | 1,486 | 1,201 | 845 | 480 | 768 |
| after | 454 | 277 | 352 | 570 | 928 | 528 | 508 | 408 | 448 |

The median move gained 5%, and the switches were the run's worst seconds. A move also took 4 to 11 s from its decision, by when other hosts were the worst. So a move now needs a ratio of 2.5, which means that it leaves no comparable host in use.

## Slow workers

The first exclusion stays as fast as before. On real processes, a worker under `--fault slow` for 20 s gave a P99 of 3.0 s with it and 10.8 s without; one exact run each, on a busy host.

Each such restart doubles the evidence for the next, and none is followed by a balancing move unless a member is half busy. In the simulator, some worker turned slow once a minute, for a Pareto time from 1 s. One seed, 600 s:

| | restarts | P99, ms | rows that real restarts would delay, at 1.5 s each |
|---|---|---|---|
| no remedy | 0 | 135 | 0 |
| before | 11 | 109 | 2.8% |
| no balancing afterwards | 8 | 109 | 2.0% |
| **and the doubling** | 2 | 120 | 0.5% |

The last column is computed. By it, only the last rule and doing nothing keep restarts out of the P99, and only the last also ends a lasting fault. The simulated P99 alone favours more restarts.

## Limits

- With more starved hosts than spare slots, a move gains little, and none is made.
- The remaining workers hold up to a third more state. A job that runs out of memory gets all hosts back.
- A worker that pauses once a second, on a host without steal, still keeps its tasks.
