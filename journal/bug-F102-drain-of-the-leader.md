# F102: `node drain` of the active coordinator waited until its timeout

Found by model testers. The leadership transfer was tried once, and does nothing while no peer has caught up. The leader now repeats it every 500 ms, until its term ends or `node undrain`.

**Test.** `CoordinatorFailoverTest.drainOfTheLeaderTakesEffectWhenItsPeersHaveReturned`.
