# starved-log: producers timed out on a log that lacked CPU, and their backlog was late (fixed)

**Found by** one benchmark run on three busy cores, with 0.47% late records and an input floor of 3.7 s. Its data was gone. The runs below kept theirs:
`benchmarks/run --string-ids --string-cards --workers 3 --partitions 24 --coordinators 1 --rate 15000 --seconds 30`, beside busy loops.

| busy loops | late records: release 0.5.0 | before the fix | after |
|---|---|---|---|
| 5 to 24 on the three cores of nodes and clients, with a worker kill | 0, 0, 2.8%, 10% | 18%, 26%, 29%, 29% | 0, 0, 0, 0 |
| 12 on the nodes' two cores; the clients had other cores | 10% | 21% | 0, 0 |

The host had other work, so the shares do not rank the releases. The watermark's rules were the same in both. In two runs after the fix, the live recount gave up during the hold and reported dropped records; a second recount of their data was exact.

**Wrong guess:** [a starved producer](bug-starved-producer.md). A replay of the shards through `LiveWatermark` did show that each late backlog followed a gap of 4 to 18 s of one producer at one shard.
But the gaps remained when only the nodes were starved.

**Cause.** A packet capture showed that the log node answered after 0.5 to 1.5 s. The clients had the recommended `request.timeout.ms=1000`, so they closed one connection after another, mostly while they waited for `ApiVersions`.
The node reported each of its pauses of 0.1 to 0.6 s as a delay. The hold of a delay lasts twice as long, which assumes that clients keep waiting. So the watermark followed about 2 s behind the clock, while no batch could arrive.

**Fix.** A node whose recent pauses add up to 500 ms reports each close of a client's connection as a refusal of unknown age. That stops the watermark for `retry_timeout`, and the next timeout extends it. Neither a stored format nor a reader's rule changes.

**Rejected:** one ongoing delay for as long as the node is starved. It would stop results even while no client times out.

**Cost.** While clients keep timing out, results wait. In the two runs with starved nodes, no row appeared during the load. A client that closes for another reason within a second after such pauses causes one needless wait.

**Tests.** `FaultEventsTest.closeAfterPausesThatAddUpToARequestTimeoutIsARefusalOfAnyAge`, `WireProtocolTest.reportsTheCloseOfAClientThatEndsInItsHandshake`.
