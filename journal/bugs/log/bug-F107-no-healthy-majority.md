# F107: with one of three coordinators down, the others' rows said "no healthy majority"

Found by model testers. The text is the reason why the node is not safe to stop, but read as the present state. It now begins with "not safe to stop".

**Test.** `CoordinatorFailoverTest.statusWithOneCoordinatorDownSaysThatTheOthersAreNotSafeToStop`.

**On real processes** (three coordinators and log nodes, 1,500 events/s, one run): both remaining rows began with "not safe to stop".
