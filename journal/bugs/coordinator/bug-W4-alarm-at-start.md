# W4: a new job raised an alarm, and brief incidents displaced real ones

**Found by** a model tester, in a browser. 

**Cause.** A new job had 2 s to be on time. On two cores it took about 4 s from its admission. Any single delayed sample became an incident.

**Fix.** Without a fault, a job is `UNKNOWN` until it has been on time with records for 1 s, for at most 10 s. A delay becomes an incident, and red, after 1 s.
The first version accepted an on-time job without records, which says nothing about cold code.

**Tests.** `StatusWarningsTest.slowStartIsNoDelayUntilItsTimeout` and `briefDelayLeavesNoIncident`.
