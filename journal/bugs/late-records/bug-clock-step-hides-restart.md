# A backward clock step hid a restart of all log nodes

**Found by** a model, by reading `FaultReporter`. A simulation confirmed it; it was not run on real processes.

**Cause.** A leader took itself for restarted if its process was younger than the shard's last entry, whose age came from the log's clock. After a backward step by more than the outage, it reported no `reconnect`.

**Fix.** A shard that has never been available for this process has had no entry since its start (`FaultDetector.correctClockAgeMs`). If the clock contradicts that, a host that booted in the last 75 s also counts as silent.

**Limit.** A smaller step, which leaves the entry older than the process and younger than the host's boot, still hides the reboot. The hold is then `reconnect_timeout`.

**Test.** `FaultEventsTest.backwardClockStepDoesNotHideARestartOfAllNodes`.
