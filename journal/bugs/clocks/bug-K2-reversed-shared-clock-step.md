# K2: a forward clock step that everyone shares, and that is then reversed (a documented limit)

**Found by** reasoning. After the reversal, append times stand still until the clocks have caught up, and new records are `late` or `expired`.

**It stays open, with this proof.** Take two runs. In the first, most log nodes and all producers step their clocks forward by two days. In the second, all their machines are suspended for two days.
Every clock and every message is the same in both, for as long as the step lasts. In the second the results must catch up, so the watermark passes the new time, and the windows before it are emitted. The same then happens in the first.
After the reversal, new events belong to those windows. A committed row never changes, and no window is emitted twice, so they cannot be counted there.

Waiting longer before an adoption only moves the threshold, now 10 s, and delays every real suspension by as much. Refusing producers after the reversal would turn reported records into failed sends, and count none.

No record is deleted, because retention does not count an adopted step. `ClockStepTest.sharedStepThatIsReversedLeavesAppendTimesInTheFuture` is the test. `wrongClockOfAStartWithHalfOfTheNodesLeavesAppendTimesInTheFuture` is that of a start in which
every running log node shares a wrong clock with the coordinator or a producer.

## A13: corrections and other clocks do not change that

| idea | why it fails |
|---|---|
| tell a step from a suspension by `CLOCK_BOOTTIME` | it counts a suspension that the kernel performs. A hypervisor may stop a guest without its knowledge, and the guest then only sees its wall clock stepped |
| correct the rows after the reversal | within `max_lateness`, that already happens. Beyond it, add a third run: a true suspension, after which a producer resends events from before it. Its batches equal those after a reversal. The job has dropped their ids, as `retention` promises, so it cannot tell copies from new events |
| keep the ids and windows from before an adopted step | the reversal can come after any time, so they could never be dropped. The new events would also fall into windows that the job has emitted since |
| lower the watermark once the log's wall clocks step back | it emits windows twice, which breaks the order and finality of rows |

The records stay in the log. A job with `mode: backfill` has no late or expired record, and counts them.
