# F14: a stage that was added at 998 topics halted every coordinator

Found by model testers. The update reached the limit of 1,000 topics. A supervisor then created the fill's changelog, and nothing caught the refusal. See [F12](bug-F12-update-before-first-commit.md).

**Fix.** `TopicLimit` applies to the result of a user's request, and no longer to each topic. A fill may exceed it by one changelog for each job. A state rebuild, which adds a changelog
before it deletes one, now works at the limit too. Reserving the topic in the update would not suffice, since a suspended job creates its fill only when it resumes.

**Tests.** `CommandValidationTest.stageThatReachesTheTopicLimitIsFilled`, `RandomCommandsTest`, `DamagedMetadataTest`.
