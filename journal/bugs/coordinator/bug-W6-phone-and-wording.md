# W6: tables cut off on a phone, a silent banner, and "worker worker-0"

**Found by** a model tester, in a browser. 

**Cause and fix.** Cells never wrapped; below 900 px each is now a labelled line. The banner has `aria-live`, but its numbers do not, since they change every second.
`StatusText` formats counts, and omits the role before an id that begins with it.

**Tests.** `DashboardBrowserTest.tablesFitAPhone`, `WorkerFailureTest`.
