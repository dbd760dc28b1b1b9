# State that was kept only for lookups failed a job

- **Found by** a model tester. A replaced stage with `slide: 1d` kept 33 MB, another stage grew, and the job stayed `FAILED` at the limit of 84 MB.
- **Cause:** the coordinator dropped that state only after the job had failed, and did not resume it. It dropped nothing for the failure of another job.
- **Fix:** a memory failure of a job or a bootstrap first drops the kept state of every job on that worker, also during a switch, and restarts those jobs and the failed one in one command. A job fails only if no such state is left.
- **Rejected:** resuming the job after the release. It would be `FAILED` for a moment, and the release waits for a pending switch.
- **Cost:** one restart, and lookup errors for the replaced stage until its next window end.
- **Test:** `CoarseSlideTest.keptStateIsDroppedAtTheMemoryLimit`.
