# F21: stored registry schemas made `job update` depose the coordinators

**Found by** a model tester. With 2 MB of stored writer schemas, an update held the definition twice in one entry. If only the end of the switch was too large, every new leader proposed it again.

The cause, fix and tests are those of [F22](../coordinator/bug-F22-oversized-command.md).
