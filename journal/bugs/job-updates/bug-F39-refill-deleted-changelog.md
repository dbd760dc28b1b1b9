# F39: a restarted fill failed at each restore

Model testers found it. After a second update, the fill reported "the log has deleted changelog batches", also after `job resume`.

The second fill reused a changelog whose beginning the first had released. Since [F38](bug-F38-restarted-fill-gap.md), an update keeps a fill that has
rows. Each new fill also gives its stages new changelogs (`Fills.createFill`). `PendingRowsTest.secondUpdateKeepsTheFillAfterItsInputIsDeleted`
covers the kept fill, which restores its state after the update.
