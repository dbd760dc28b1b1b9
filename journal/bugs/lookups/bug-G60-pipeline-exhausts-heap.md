# G60: commands behind a waiting lookup exhausted a worker's heap

**Found by** a model tester: one connection retained 500 MB of `HGET` commands behind a `GANGWAY.GET`.

**Cause.** A command's bytes stopped counting when it was submitted, but its pending reply kept the arguments. Only the number of pending replies was bounded.

**Fix.** Each request's bytes stay in its session until its reply is written, for HTTP too. They count towards the server's 32 MiB, and a connection with over 1 MiB is not read.
The bytes go to a command's last reply, since `EXEC` has many.

**A regression, redis-pipeline-no-backpressure.** A model tester found that reading no longer paused at all. G85's new decoder passes no message on, and Netty then requests a read despite the pause.
The test looked only at the flag, and the reproduction passed because its connection was closed at 32 MiB. `InputGate` now drops such requests.

**Test.** `PipelineBufferLimitTest`.
