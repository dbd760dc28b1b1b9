# upgrade-clock: an upgrade is dated by the coordinator's clock (open)

- **Found by** a tester. With the coordinator 60 s behind, 200 records that were appended under 0.4.0 became `malformed`.
- **Cause:** `DecodingUpgrade` stores the coordinator's wall clock, plus 1 s, as the first append time with the new rules.
- **Not fixed**, and no fix was tried: the step can run before a log node's clock is ready. Waiting for one changes the order of the first start.
- **Test:** `DecodingUpgradeTest.backlogKeepsTheFormerRules`, an expected failure with a control.
