# verify-delayed-partition: a live recount reports correct but delayed rows as a mismatch

**Status: closed in 0.6.0.** It remains against a cluster of an earlier release.

**Symptom.** On a starved host, after a hold of 42 s, a live recount reported 14,706 `DROPPED_RECORD`, and 9,364 exception rows whose input was "already classified".

**Cause.** The verifier, not the engine. It estimated the watermark from the last rows of one topic, and took a partition that was 30 s behind as idle. It never looked at the exceptions topic,
whose partitions are normally idle. A late record whose exception had not arrived yet then seemed dropped. Likewise, 2 s without rows within the input's last second counted as the end.

**Wrong guess.** The limit of 30 s looked like the cause. But a unique partition that stops for 60 s gave no mismatch in `VerificationTest.rowsOfADelayedPartitionAreNoMismatch`, while an exceptions partition gave
the same kinds of violation as the real run.

| option | outcome |
|---|---|
| a longer limit | any limit can be exceeded, and no topic tells an idle partition from a delayed one |
| start again after a mismatch | needs input that retention may have deleted |
| **ask for `committed_watermark`** | chosen. `DescribeConfigs` of `watermark:JOB` returns it, so the verifier still needs only Kafka addresses. A watermark that is too high now gives a mismatch, as it should |

A job whose watermark stays behind the input's end for `--completion-timeout` is `INCONCLUSIVE`.
