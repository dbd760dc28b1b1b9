# backlog-row-lag: the rows of a backlog trail its fetches by two responses (open)

**Found by** a model that checked the tests which were changed after a failure. `SaturatedMemberTest` had required of five responses that their rows trail the next fetch by less than one response, which has 200 ms of event time. `f875a3b1` reduced that to three.

**How it shows.** The two omitted responses trail by 339 and 439 ms.

**Cause,** by reading that commit: after its start, a backlog [has fewer barriers, and fetches before it decodes](../../decisions/drain-rate.md). Both serve the rate of a drain, and no row changes.

**Test.** `SaturatedMemberTest.firstRowsOfABacklogLeaveBeforeTheRestOfTheirResponseIsDecoded` has the two responses as an expected failure.
