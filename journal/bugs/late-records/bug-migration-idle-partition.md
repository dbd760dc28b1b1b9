# Open: after producers move from Kafka to Gangway, an idle partition stops a `live` job's results

**Found by** a model tester: with the import stopped and the producer writing two of three partitions, the watermark stood still for 90 s. No row is wrong.

**Cause.** Each partition follows the bridge's progress until it has a batch without progress.

**Why it is open.** No fix was implemented. Until a bridge returns, a finished move looks the same as an outage of the bridge during which somebody writes one record. A timeout, or a release of
all partitions by one batch, would make the bridge's whole backlog late in the second case. Right rows count more than the stall, so the operator has to state the move, with one record
in each idle partition. [The manual](../../../docs/bridge.md#the-watermark) has the command.
