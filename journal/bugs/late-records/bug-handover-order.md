# handover-order: a handover can reorder the records of a producer without idempotence

**Found by** a model tester's reading: `recordReadPass` releases direct requests whatever the pass's lag is.

**That is not the cause.** The lag covers records that are still in their clients. Every request that the previous leader has started is forwarded before the pass's answer, on the same connection.
`ForwardingTest.directBatchDoesNotOvertakeOneInThePreviousLeadersSocket` has such a pass after a pause.

**Open.** A request that has not started can be overtaken: one behind a Metadata request of its connection, beyond the connection's limits, or still in the client's socket. No node sees the last kind.
No record is lost or repeated by that. A refusal reorders such a producer too, as in 0.6.0.

**Test.** `RandomHandoverTest.directBatchDoesNotOvertakeOneBehindAMetadataRequest` is the expected failure.
