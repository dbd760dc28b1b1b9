# F73: a log node that could not reach the coordinators stopped all results

**Found by** a model tester: results stopped for 136 s, and 136 sends failed.

**Cause, fix and test** are those of [F67](bug-F67-isolated-leader.md). Here the node could still report each refusal to its peers, and each report held the watermark.
