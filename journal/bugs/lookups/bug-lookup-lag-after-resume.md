# lookup-lag-after-resume: lookups trailed the committed watermark by 10.7 s

**Open. Seen once, and not reproduced.** The cause is inferred from the source.

**Found by** a model's check of a rolling upgrade on real processes at 5e1d77ef. Of 27,976 answers, 12 trailed `committed_watermark` by over 8 s, and by up to 10.7 s.
Their values were right for their `window_end`. The three that the check printed were asked of two servers within 40 ms, 2.8 s after `job resume` of a job with two copies that had been suspended for 11 s.
The workers ran 0.7.0, the active coordinator ran 0.6.0, and a log node was draining. [The manual](../../../docs/lookups.md#faults) promises that a copy does not answer while it is over 5 s behind the other.

**Traced in the source.**

- `committed_watermark` is the highest that either copy has published (`Job.followCopy`).
- Only the coordinator keeps a lagging copy from answering: `LookupRoutePublisher.isOutdated` omits its route. A worker does not compare the copies.
- That rule is part of the fix of [G14](bug-G14-stale-routes.md), and 0.6.0 lacks it. Its coordinator routes to both copies at any lag, and prefers a running one, then the older attempt.
- `LookupRouter` also asks the other copy when the preferred one has no state or is slow to reply.
- `isOutdated` does not depend on the cluster's version, so it acts before `cluster finalize-upgrade`.

**Likely cause, a guess.** After the resume, one copy committed the backlog while the other was still near the watermark of the suspension, perhaps waiting for the draining log node.
The coordinator of 0.6.0 kept the route to it. If so, this is G14, and it ends once a coordinator of 0.7.0 is active. Which copy answered is unknown.

**Not excluded with a coordinator of 0.7.0.** None of these was observed.

- New routes reach a server after the commit, so the lagging copy can answer for that delay when the other's watermark jumps.
- `isOutdated` is false while the leading copy is not `RUNNING`.
- It compares commits, and a copy without tasks adopts the other's commit while its former members may keep older state.

**What failed.** Simulations suspended a job with two copies for 11 s, and resumed it with a paused worker, a slow or paused log, or a worker's link to the log stalled, lossy or cut.
The largest lag was 2.95 s, both in 48 cases of 0.7.0 and in 19 cases of 0.6.0. So they neither confirm nor refute the guess. None mixed the two versions.

**Test.** There is no expected failure. `CopySchedulingTest.copyHasNoLookupRouteWhileItIsFarBehind` covers the rule of 0.7.0.
