# F81: `job resume` ended a worker, whose heap still had the state

**Found by** a model tester: a worker with 262 MiB of ids ended with `OutOfMemoryError` after `job suspend` and `job resume`.

**Cause.** The thread's `WindowScratch` kept the last sink of rows, which refers to the member and so to all of its state.

**Fix.** `WindowKeyGroup.advanceWindow` drops the sink, the encoder and the rules when it returns or throws. The other thread-local objects hold only byte and
number arrays.

**Test.** `WindowKeyGroupTest.threadKeepsNoReferenceToTheSink`.
