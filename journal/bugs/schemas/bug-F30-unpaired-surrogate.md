# F30: an unpaired surrogate in a command halted the coordinators

Found by model testers, with `"\ud83d"` in a job's `where`. The CBOR encoder threw after the command had been applied to the proposed state, and the client's retries reached the next leader.

**Fix.** A command is encoded before anything changes; see [F12](../job-updates/bug-F12-update-before-first-commit.md). The job file parser and the HTTP decoder name the field. A worker's failure reason is cut
at a code point. A registry's schema that cannot be stored makes its job wait, with that cause. CBOR's lenient encoding was no fix: the proposed and the committed string would differ.

**Test.** `CommandValidationTest.commandThatCannotBeEncodedIsRefusedAndChangesNothing`.
