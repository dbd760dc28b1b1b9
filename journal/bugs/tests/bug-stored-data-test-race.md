# StoredDataTest took the unlinking of deleted files for a write

A test run on an overloaded host found it: `unknownFormatVersionIsRefusedBeforeAnyWrite` saw entries vanish from a log node's `.trash`.

A deletion renames into that directory, and another thread unlinks. The node had stopped before that thread was done, and the refused start completed it.
No release reads those files, so no stored data changed.

Deferring the unlinking until the first write was considered and rejected: a node whose disk is full needs that space before it writes.

The test now empties `.trash` before it takes its snapshot. It still compares every path, including that directory.
