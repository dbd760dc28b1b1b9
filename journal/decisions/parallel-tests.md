# Parallel tests

## Problem

Continuous integration took 984 s on 32 cores. Modules ran one after another, the 83 simulation seeds ran on two threads, and only the system tests used several JVMs.

## Decisions

| subject | chosen | rejected |
|---|---|---|
| modules | `.ci/run` passes one Maven thread for every eight cores | `--threads=0.125C` in `.mvn/maven.config`: Maven 3.8.7 rounds it to 0 on 2 cores, and fails |
| test classes | one JVM for every eight cores; one cluster of the system tests for every five | |
| seeds | half of the cores, with the optimizing compiler and the parallel collector | |
| ports | each JVM reserves a block by listening on its last port | ports by fork number, which repeats in each module. A free port is not safe either: it may belong to a killed node |

## Measured

All runs shared the host with other builds, at a load average of 60 to 120. No run had an idle host, so the gain of each change alone is unknown.

| commit | cores | time | result |
|---|---|---|---|
| 135c1c2c | 32 | 701 s, of which the system tests took 346 s | passed |
| a93cb80c | 32 | 812 s, of which the system tests took 428 s | one test expected an outdated message |
| 135c1c2c | 2 | 46 minutes | 21 tests of the Raft layer failed |
| 16df0568 | 2 | 46 minutes | only the test of the outdated message failed |

The Raft tests asked JUnit for 8 threads, but its pool starts another thread whenever a test waits for a future. So all of their clusters ran at once, and on
2 cores they elected no leader within 60 s. The pool is now bounded by half of the cores, and those tests pass on 2 cores with unchanged timeouts.

With a private `/tmp`, a whole run left no process, and only Chromium's temporary directory, which now lies in its profile.
