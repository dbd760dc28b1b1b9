# G72: a refusal for slots waited for a frozen worker

**Found by** a model tester: 3.1 s, after earlier pauses had raised the worker's failure timeout.

**Cause.** An admission waited until each busy worker had answered or was lost. Separately, the check that two copies fit on separate workers waited for missing workers without the limit of 1.4 s.

**Fix.** The probe ends after 750 ms (with 1 s, the command took 2.09 s on busy cores), and a silent worker's slots then do not count. Its tasks stay. All waits of a submission share one limit.

**Cost.** A job that needs the slots of a worker that pauses for 750 ms is refused.

**Tests.** `AdmissionTest.refusalDoesNotWaitForABusyWorkerThatHasJustPaused` and `refusalOfTwoCopiesDoesNotWaitForAWorkerThatIsMissingAfterAFailover`.
