# G72: a refusal for slots waited for a frozen worker

**Found by** a model tester: 3.1 s, after earlier pauses had raised the worker's failure timeout.

**Cause.** An admission waited until each busy worker had answered or was lost. Separately, the check that two copies fit on separate workers waited for missing workers without the limit of 1.4 s.

**Fix.** The probe ends after 1 s, and a silent worker's slots then do not count. Its tasks stay. All waits of a submission share one limit.

**Cost.** A job that needs the slots of a worker that pauses for 1 s is refused.

**Tests.** `AdmissionTest.refusalDoesNotWaitForABusyWorkerThatHasJustPaused` and `refusalOfTwoCopiesDoesNotWaitForAWorkerThatIsMissingAfterAFailover`.
