# upgrade-clock: an upgrade was dated by the coordinator's clock

- **Found by** a tester. With the coordinator 60 s behind, 200 records that were appended under 0.4.0 became `malformed`.
- **Cause:** `DecodingUpgrade` stored the coordinator's wall clock, plus 1 s, as the first append time with the new rules.
- **Fix:** the step waits for the log's time and stores that. No shard serves a job before its node has that time anyway.
  The time of the job's last commit remains a lower bound, so a fast coordinator clock can still delay the new rules. That changes no stored record.
- **Test:** `DecodingUpgradeTest.backlogKeepsTheFormerRules`.
