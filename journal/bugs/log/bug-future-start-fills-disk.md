# future-start-fills-disk: a job with a future start stops its topic (open)

**Found by** a model tester, on real processes. 0.6.0 has it too, and stalls sooner.

**How it shows.** A topic with a size limit of 40 MiB receives 2.5 MB/s on a disk of 300 MiB, and its job is on time. A second job is submitted with a `start_from` that is 120 s ahead.
The topic grows to 235 MiB, and its producers are refused about 40 s before the start. The results of both jobs then stop without end. No row is wrong.

**Cause.** The cycle of [update-refuses-producers](bug-update-refuses-producers.md), with stored instead of promised bytes. `RetentionPins.computePins` pins all retained input from the beginning of the read-back until the
watermark reaches the start, because the job may have to read it again. Retention deletes nothing meanwhile, the disk fills, and the refusal holds the watermark below the start.

**Why it is open.** If the input until the start exceeds the disk, no pin can both keep it and let the topic continue. A fix must give up the new job visibly, or its exact first rows, and only when space is short. That is a new design.

| option | outcome |
|---|---|
| pin only the input after the job's commit | tried. The topic continues, but `CompleteRowsTest.jobWithAFutureStartKeepsItsReadBack` gets wrong rows: the second reading lacks input |
| pin from the read-back's first offset instead of 0 | not built. The growth comes after that offset, and the second reading needs the earlier input too |
| release the pin when the producers are refused | not built. It loses the same input as the first option, and a refusal for another cause would trigger it too |
| let the watermark pass the start during the refusal | not built. The refused records would be late for every job of the topic |
| fail the job that has not started, and release its pin | not built, and the most promising: it has written no row. A failed job keeps its pins today, so this needs a new state and a rule for its resumption |

**Remedy.** Cancel the job that has not started. Retention then frees the space. In a simulation with 110 KB/s, the other job recovered on a disk of 4 MiB.

**Wrong guess.** That the cancellation always suffices. On a disk of 2 MiB, the topic accepted 1,460 records while its watermark was still held, and was then refused again with 31% of the disk in use.
That is the state of [full-disk-backlog](bug-full-disk-backlog.md), whose documented remedy is to stop the producers for `retry_timeout`.

**Test.** An expected failure in `StateDiskSpaceTest.jobWithAFutureStartStopsNoOtherJob`, which passes with a larger disk. It also checks that the cancellation frees the space, and expects that second refusal.

**Open as future-start-fills-disk.** A job with a future `start_from` suspends its input's retention during its read-back. If that fills the disk, all jobs of the topic stop until it is canceled.
