# One worker's crash left a job with large windows FAILED

A model tester found it on real processes: 314 MiB of windows on three workers of 128 MiB. The job stayed `FAILED` after the worker's return.

**Cause.** The fix of [F83](bug-F83-failed-on-first-worker.md) took a commit as proof that the state had fitted. But epochs commit while windows are being restored.

**Fix.** A lack of memory is never final while the job has fewer workers than it has had (`LostWorkers`).

**Cost.** A job that outgrows its memory while a worker is missing stays `RECOVERING` with that reason, and retries every 10 s.

**Test.** `LostWorkersTest.stateThatStopsFittingOnTheSurvivorsAfterACommitIsRestored`.
