# F103: `/metrics` answered 500 after a job's name was used again

Found by model testers. The ended job and the new one gave equal labels, and the page's charts mixed them. `ClusterViewReader` now keeps the newest job of each name.

**Test.** `AdminHttpServerTest.reusedJobNameExportsOnlyTheNewestJob`.

**On real processes** (three coordinators and log nodes, 1,500 events/s, one run): `/metrics` answered 200 with one job. In Chromium, the new job's charts still began with the canceled job's samples. A history now starts again when the time of submission changes (`JobHistoryTest`).
