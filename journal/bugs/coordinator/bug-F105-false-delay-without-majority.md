# F105: the loss of both standby coordinators was recorded as a delay of the job

**Found by** a model tester, who stopped both for 15 s under load. Rows were on time.

**Cause.** Timeliness follows the committed watermark. An active coordinator that had lost its majority, but not yet stepped down, saw it stand still, and proposed an incident.
Raft committed that entry once the majority was back. My first guess was the successor, which has to collect the missed commits, but it already waits for those.

**Fix.** Timeliness follows the last epoch that all members have reported, committed or not.

**What failed.** The first fix reported `UNKNOWN` while a command had been waiting for over 250 ms. A model's review noticed that slow coordinator disks then hid every real delay.

**Tests.** `JobStatusTest.lossOfTheCoordinatorsMajorityIsNoDelay` and `slowCommitsOfTheCoordinatorsNeitherHideNorInventADelay`.

**On real processes** (three coordinators and log nodes, 1,500 events/s, one run): neither pausing nor killing both standbys for 15 s recorded a delay.
