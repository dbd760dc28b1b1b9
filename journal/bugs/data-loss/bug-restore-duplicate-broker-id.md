# A restore gave two log nodes one Kafka broker id

**Found by** a model tester. 106 of 277 sends hung, while the status showed a healthy cluster.

**Cause.** The restored coordinators registered an empty node under the backup's next broker id, which the lost metadata had given to another node. The consent adopted ids only for unknown nodes.

**Fix.** The consent adopts every node's id. A node that registers with a duplicate, as after a restore under an earlier release, gets a new one; that part has no test.

**Test.** `MetadataRollbackTest.emptyLogNodeThatRegistersFirstGetsItsFormerBrokerId`.
