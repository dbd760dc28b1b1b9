# switch-without-log-time: a new max_out_of_orderness was dated by the coordinator while the log had no time

- **Found by** reading the code after update-without-log-time, and reproduced with simulated nodes. With the coordinator 60 s behind, the new value applied from a minute before the update, and so to records that the job had read.
- **Cause:** a switch can end after its log nodes have stopped. `SwitchSupervisor` then fell back to the wall clock.
- **Fix:** a switch that changes `max_out_of_orderness` waits for the log's time. A suspension leaves it pending. The confirmation of a fence needs no check, because a serving shard has that time.
- **Test:** `JobLifecycleTest.newOutOfOrdernessWaitsForTheLogTime`.
