# G22: `topic alter --retention` kept rows but not their corrections

**Found by** a model tester (`maintenance/corrections-expire-before-rows`): 157 of 604 retained rows became wrong.

**Cause.** Only `job update` gave the corrections topic the retention of its rows, and only if the update changed that.

**Fix.** Every change of a retention passes `CorrectionTopics.changeRetention`. The corrections follow their rows, keep a longer retention that was set for them, and refuse a shorter one.
For size limits, see [G79](../upgrades/bug-G79-upgrade-adds-unbounded-topic.md).

**Test.** `CorrectionTopicsTest.noCommandLetsCorrectionsExpireBeforeTheirRows` draws 60 commands.
