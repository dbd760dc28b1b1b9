# A start or an update stopped lookups for up to one slide

- **Found by** a model tester: with `slide: 1d`, every lookup failed until midnight after a change of `where`, and in a job with `start_from: latest`.
- **Cause:** a lookup reads the last window that has ended, and a stage had only the windows of its own rows.
- **Fix:** `Stage.lookupWindowEnd` is one more window that a stage has. A stage that starts reads back for it. See [lookup-windows](../../decisions/lookup-windows.md).
- **Test:** `CoarseSlideTest`, for eight kinds of start, with a worker's restart, and with deleted input.
