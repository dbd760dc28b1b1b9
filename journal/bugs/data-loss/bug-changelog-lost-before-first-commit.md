# A job failed if it lost a changelog shard before its first commit

`RandomReadersTest` found it. A suspended job lost its changelogs twice. The second `--accept-data-loss` named no job, and after `job resume` the job was
`FAILED` with "has lost committed epochs".

**Cause.** A shard that lacks a confirmed fence refuses writes. Only a rebuild gave the job a new fence, and a job without a commit gets no rebuild.

**Fix.** Such a job is fenced and restarted (`ShardLossRecovery`).

**Test.** Seed 58 of `RandomReadersTest`.

**Wrong guesses.** The test's other early failures were its own. A backfill finds no record late, so it equals a live job only over ordered input. A
restarted worker is excluded for a while, so updates were refused for slots.
