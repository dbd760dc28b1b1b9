# F103: `/metrics` answered 500 after a job's name was used again

Found by model testers. The ended job and the new one gave equal labels, and the page's charts mixed them. `ClusterViewReader` now keeps the newest job of each name.

**Test.** `AdminHttpServerTest.reusedJobNameExportsOnlyTheNewestJob`.
