# G40: an added stage that filled the disk could not be undone

**Found by** a model tester (`maintenance/added-stage-fills-disk`): 100 s after the previous file was applied, no producer was accepted.

**Cause.** Three waits for the same space. The switch needed changelog appends, which the added state kept refused. The removed stage then had to finish its read-back. And deleting its changelog freed nothing,
because the other stages pinned the shared segments.

**Fix.** A removed stage's bootstrap fails while the log refuses its job, also during a switch. Its changelog then counts in no claim, and is erased after its deletion. See [the design](../../decisions/remedies.md).

**Not changed.** Until the operator acts, such a stage stops the other stages too, since they share its shards.

**Tests.** `StateDiskSpaceTest`, `RandomRemediesTest`.
