# A submission starts whole or leaves nothing

## Problem

Admission was one atomic command, but it decided on stale facts, and the job was an ordinary one from then on. An idle worker's silence counts only after 4 s, so a job was admitted on a paused
worker's slots. It then restarted at a lower parallelism, or waited for slots and ran after `job submit` had failed.

## Options

1. **Probe the workers before the admission.** It makes the common case a plain refusal, in which no task is deployed. A worker can still fail right after its answer.
2. **Create the topics and the job only after all tasks have prepared.** Not built: tasks need the topics and shards to prepare, and the reservation would have to be replicated anyway.
3. **Withdraw a job that cannot start whole.** It covers every failure up to the first commit, but takes the failure detector's time.

Both 1 and 3 were built. The first commit ends a submission, because it is the first replicated evidence that the job has run. The cost is that rows from the moment before it
can be visible in a topic that the withdrawal then deletes.

A refusal is committed with its request id. Otherwise a deposed leader could refuse the retry of a request that its successor has admitted, and the job would run after exit code 3.

## Failures and other jobs

The allocator was a function of the slot count alone, so an earlier job that lost a worker took the slots of an untouched later one. It now keeps the parallelism of jobs that have all of
their workers, after the minimums. Fixing only the scheduler would not have been enough: the move planner uses the same allocation, and would have made the same change 2 s later.
