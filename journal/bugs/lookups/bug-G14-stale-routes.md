# G14: a worker without a coordinator answered from frozen state

**Found by** a model tester: with its connections reset, a worker answered for its own keys 63 s behind `committed_watermark`. After a pause of 15 s, one gave two answers that were 13 s old.

**Cause.** Only a running member limited its answers to 5 s after an epoch request. The state of an ended attempt answers without a limit, as it must while its job
waits for slots. Which state is the job's is said by the routes, and a server used those without a limit too.

**Fix.** A server has a lease on its routes, which each message of the coordinator renews for 5 s (`RouteSubscription`). The coordinator also gives no route to a copy whose rows are over 5 s behind the other's:
such a copy runs for up to 60 s, and was even the preferred one if it was the older.

| option | verdict |
|---|---|
| keep the member's limit after it has closed | ends the answers of a job that waits for slots, since that gets no epoch requests. Leaves a server that is cut off alone, whose routes lead to former owners |
| renew from the time at which a message is read | a process that resumes reads messages from the start of its pause, and would answer for 5 s more |
| a request and a reply for each renewal | needs a new message, so it would not act beside a coordinator of 0.6.0 |
| renew from the tick before the last one | chosen. After a pause, that tick precedes the pause |

**Cost.** A worker that serves lookups wakes its control and lookup threads ten times a second. Without a coordinator, answers end up to 200 ms earlier, and up to 1.2 s on a worker without tasks, whose heartbeats are rare.

**Tests.** `LookupTest.serverWithoutACoordinatorGivesNoOutdatedAnswer`, in which 4 of 8 cases failed, and `CopySchedulingTest.copyHasNoLookupRouteWhileItIsFarBehind`.
