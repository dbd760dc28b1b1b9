# S2: no lookup was answered during a drain

**Found** once at full size: 26 s without an answer on any of 15 servers.

**Cause.** A key group answers only within 5 s of the last commit. The lead of a drain is bounded in bytes, at 32 MiB for each member, which is far more than 5 s of input.
While the log limits the drain, the windows stay that far ahead. A simulation with a slow log disk shows it. The run did not record its errors' messages, so it is only the probable cause there.

**Fix.** For a minute after a lookup, the window key groups of that data loop stop 5 s beyond the last commit. Their input still goes to the changelog, so commits do not wait. The limit ends 2.5 s after the coordinator's last request.

**What failed.** A limit for each key group, from its own first lookup: that lookup then waited for the whole lead, and timed out. Limiting the barriers instead was not built, since a sparse backlog would drain at 5 s for each commit.

**Cost.** With lookups, the rows after a jump of the watermark wait for one commit.

**Test.** `LookupTest.lookupsAnswerThroughoutADrainThatWaitsForTheLog`.
