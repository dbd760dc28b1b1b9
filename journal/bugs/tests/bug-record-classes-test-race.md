# RecordClassesTest expected old events in a topic's first batch to be late

A test run on an overloaded host found it: `cardIdAppearsOnlyInResultRows` had 6 exception rows instead of 8, at a watermark of -50.

The job had no watermark yet, took the two old events for a backlog, and rightly counted them. The test now waits until its valid event is committed, and then sends the
others. Its records and assertions are unchanged.
