# W3: a full disk was reported as a steady producer

**Found by** a model tester, in a browser. The disk's cell was not red at 80%, where it refused producers.

**Cause.** The cause came from the watermark's hold, and a refused producer can hold it as a steady one. The cell had a fixed threshold.

**Fix.** The cause comes from the log nodes' heartbeats, if they refuse the input topic. The cell is red when the disk has no remaining time.

**Tests.** `StatusWarningsTest.refusedProducersAreNamedAsSuch`, `DashboardBrowserTest.diskThatRefusesProducersIsRedAtAnyUse`.
