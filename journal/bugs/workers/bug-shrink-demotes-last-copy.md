# A replacement of the only log node could demote the last copy

**Found by** a review of 4494b9a1, and reproduced in the simulation only. While two replicas shrank to one, the new node crashed and the removed one lost its disk.
After the new node returned with every record, the shard had only the empty voter, and asked for `--accept-data-loss`.

**Cause.** `ReplicaMover.revertFailedPromotion` demoted the last voter whenever it was unhealthy, whatever the state of the other.

**Fix.** Two voters return to one only if that one is healthy. **Cost.** If the new node is down and the old one has restarted, the shard waits for the new one, as any shard with two replicas does.

**Wrong guess.** The reversion itself is right while the old node is healthy: it has every committed entry, and continues alone.

**Test.** `ReplicaMoveTest.remainingNodeStaysAVoterIfBothFailWhileTwoReplicasShrinkToOne`.
