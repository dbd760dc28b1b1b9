# G22: `topic alter --retention` kept rows but not their corrections

**Found by** a model tester (`maintenance/corrections-expire-before-rows`): 157 of 604 retained rows became wrong.

**Cause.** Only `job update` gave the corrections topic the retention of its rows, and only if the update changed that.

**Fix.** Every change of a retention passes `CorrectionTopics.changeRetention`. The corrections follow their rows, keep a longer retention that was set for them, and refuse a shorter one.
A size limit on the corrections topic itself is still accepted, since it is the only bound on their disk space (G79).

**Test.** `CorrectionTopicsTest.noCommandLetsCorrectionsExpireBeforeTheirRows` draws 60 commands.
