# F102: `node drain` of the active coordinator waited until its timeout

Found by model testers. The leadership transfer was tried once, and does nothing while no peer has caught up. The leader now repeats it every 500 ms, until another coordinator leads or `node undrain`.

The first fix ended with the term. Another model tester showed that a failed transfer ends the term too, after which the same coordinator can be elected again.

**Tests.** `CoordinatorFailoverTest.drainOfTheLeaderTakesEffectWhenItsPeersHaveReturned`, `drainOfTheLeaderOutlastsItsReelection`.

**On real processes** (three coordinators and log nodes, 1,500 events/s, one run): a drain that began while a peer was down ended once that peer had returned.
