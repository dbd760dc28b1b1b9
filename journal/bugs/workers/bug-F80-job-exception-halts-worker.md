# F80: one record halted every worker

Model testers found it. With an alias in the job's schema, `Schema.applyAliases` threw for a writer that had both names, or an invalid default. Any exception on a data loop halted the process, and the job moved on to the next worker.

- `AvroMatcher` looks a field up by name and then by alias, and rewrites no schema.
- Each job's timers, log responses, shuffle input and quanta run through `JobLoop`. After a `RuntimeException` or a `StackOverflowError`, `JobHost` ends the attempt, drops the
  job's state on that loop, and reports `TaskCrashed`. The coordinator suspects no worker, and restarts the job. If it has committed no further watermark at the next crash, it is `FAILED`.

Reporting the exception as `malformed` was rejected: it would commit an engine's bug as lost data. A retry would hide such bugs from the simulation, so its workers still fail the seed.

Tests: `AvroTranscoderTest.resolvesAnAliasInAnyWriterSchema`, `TaskCrashTest`. An `OutOfMemoryError`, and an exception in the code that all jobs of a loop share, still halt the worker.
