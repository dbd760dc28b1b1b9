# Members missed up to 64 commits after an election

**Found by** the simulation's lookups, in 1 of 700 seeds: a healthy job's state stayed over 5 s beyond the last commit that it knew.

**Cause.** While the watermark stands, the leader requests ever higher epochs, and commits none. Its successor continues from the last commit, with lower numbers. A member queued its answers
in arrival order, and looked for a commit only at the head, which then held the former leader's epochs. So its state freed no undo history for 64 requests, or 32 s in an idle job. No row was wrong.

**Fix.** A new answer removes the queued ones of later epochs.

**Test.** `LookupTest.membersLearnOfCommitsAfterAnElectionDuringAHold`.
