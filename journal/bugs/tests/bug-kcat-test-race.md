# KcatTest stopped a node before it had read an unacknowledged record

A CI run on a busy host found it: `resumesItsGroupAfterTheLeaderFails` read nothing after the failover.

The test produced its last record with `acks=0`, and stopped the leader as soon as kcat had exited. Nothing promises that the node has read such a record
by then. The first guess was that the node drops the requests of a closed connection, but `KafkaConnection.onClose` runs them.

The test now reads the record back before it stops the node. That also asserts that the record is stored after its producer's close. Its other
assertions are unchanged.
