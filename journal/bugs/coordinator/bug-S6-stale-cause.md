# S6: an incident named a stale cause, and a restart phase was negative

**Found by** a model tester at full size. Status named an old cause for two minutes, and a `first commit` phase was -23 ms.

**Cause.** An incident kept its first four causes, and ignored one that began like an earlier one. A member's report of its restore can arrive after the first commit.

**Fix.** `IncidentCauses` keeps the first cause and the latest three, with the current one last. That costs at most one command a second. `RestartTimer` clamps each phase's end between its start and the first commit.

**Tests.** `JobStatusTest.openIncidentNamesItsCurrentCause`, `IncidentCausesTest`, `RestartTimerTest`.
