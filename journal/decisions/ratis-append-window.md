# The window in Ratis's AppendEntries

## Problem

Ratis 3.3.0 checks the term and the previous entry of an AppendEntries under its server lock, releases the lock, and then appends (RATIS-2644). Each leader has its own connection,
and so its own thread on the follower. `RaftRequestFilterTest` pauses the old leader's append for 1 s at that point. Without the fix, both of its cases fail:

- The follower acknowledges (term 2, index 1) to the new leader, and the delayed append replaces it with (term 1, index 1).
- The follower votes for a candidate without the entry, and then acknowledges the entry to the old leader, which counts it as committed. The issue report had only the first case.

## Options

Only the last was built.

| option | why not |
|---|---|
| check the term again before the reply, as the upstream change is reported to do | the acknowledged entry is already overwritten |
| ship a patched `RaftServerImpl` | a fork of Ratis's central class, to be redone at each upgrade |
| hold Ratis's own server lock around the handler | the handler waits for the former leader state's threads to stop, outside that lock on purpose |
| one event loop thread for the gRPC server | it also serializes status requests, depends on a thread count, and misses the election that `VoterMaintenance` starts |
| **one lock around every Raft request, in the existing gRPC interceptor** | chosen |

The lock is sufficient because the handlers run on the calling thread until the log's cache has changed: the server uses a direct executor, and append composition is off. Only the
sync is asynchronous, so entries are still pipelined. Two other callers can make a follower a candidate. `Incarnation.startElection` takes the same lock, and Ratis's election timer does
not fire while an append is outstanding. With one leader the lock is uncontended.
