# A48: a job's registry URL told its submitter which ports answer

**Found by** models that read the code; it is what [K37](bug-K37-registry-url.md) left open. `job status` showed a refused connection, a timeout or the HTTP status.

**Fix.** A coordinator gives the cause only for a URL that its credentials file lists, or whose server has answered with a registry's content type or error code.
Every other failure has one message, 6 s after the request began. K37 had rejected hiding all causes, and requiring a line for every URL; this needs neither.

**Cost.** If an unlisted registry is down when a coordinator first asks it, the retries are 6.5 s apart instead of 0.5 s, and status lacks the cause.

**What stays open.** The requests are still sent, and a submitter can find registries. Eight silent ports at once occupy the client's threads, which delays other requests measurably.

**Test.** `RegistryRequestsTest.coordinatorDisclosesAFailureOnlyOfARegistryOrAListedUrl`, against mocks on loopback.

`RegistryRequestsTest.unlistedServerGetsNoRequest` is the expected failure, also against a mock on loopback.
