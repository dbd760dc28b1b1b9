# F104: a healthy reader of another job's output stayed `DELAYED`

Found by model testers. The reader's allowed lag came from its own `max_out_of_orderness`, but its watermark is the writer's. It now starts from the writer's allowed lag, and a delay names a writer that is behind.

**Test.** `JobLifecycleTest.readerOfAnOutputMayLagAsFarAsItsWriter`.
