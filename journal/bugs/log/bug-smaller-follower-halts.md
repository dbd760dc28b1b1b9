# A follower with less heap than its leaders halts

**Status.** Fixed. It was a regression of the fix for [G34](bug-G34-catch-up-halts-leaders.md), and was never released.

**Found by** a model tester. A node with 512 MiB followed two with 2 GiB, and its syncs took 1 s. It ended with `OutOfDirectMemoryError`.

**Cause.** Only the sender bounded a follower's unsynced entries, by the sender's heap, and only within one session. After each reconnect, a follower with a hung disk got another window.

**Fix.** The follower counts its own unsynced entries (`ReceivedEntries`). A session discards what does not fit, and ends once there is room, so the leader resends it. That needs no new message.
A leader also sends one follower no more than a node of 512 MiB among three does, because a follower of 0.6.0 has no such count.

**Cost.** Discarded entries cross the network twice, and the new session waits for the leader's next tick of 50 ms. A larger heap no longer raises the 43 MiB that are in flight to one follower.

**Tests.** `FollowerMemoryTest`. Without the fix, a follower with 8 MiB held all 8 MB, with a larger leader and also with an equal one that reconnected.

**Rejected.** Sending the heap size in the promise: it does nothing before `cluster finalize-upgrade`, or for ended sessions. Not reading the socket: that also stops fences and keep-alives, and hides a close.
