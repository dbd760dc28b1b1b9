# Publishing rows before their epoch commits

**Superseded** by [positions](positions.md).

**Problem.** With 150 workers on several hosts, P99 is about twice the goal of 125 ms. A row that is durable in its own shard still waits for the slowest of about 1,000 appends,
for consensus, and for its shard's `COMMIT` entry. Rows are a function of the input log, so a restart would compute the same ones, and they could be shown at once.

**Prototype.** The commit "Prototype: show rows as soon as their append is durable" makes a batch visible with its own entry; the next commit removes it. It has the complete
latency path of the alternative, and none of its recovery: a restart would repeat rows. It therefore bounds the gain from above.

For the comparison, it was switched on in every other 10 s of the log's clock, so that both designs met the same hosts and minutes. The cluster had 150 workers on 15 hosts, 9 log hosts (all with 4 cores
and almost no steal) and three replicas, at 500,000 events/s, without a recount. A cell is the median of a period's eight inner seconds, for `unique-authorizations`, in ms.

| design | P50 of seven periods | P99 of seven periods | median P50, P99 |
|---|---|---|---|
| after the commit (kept) | 149, 188, 157, 150, 161, 153, 148 | 204, 261, 191, 187, 223, 209, 175 | 153, 193 |
| before the commit | 133, 130, 122, 129, 125, 130, 127 | 170, 154, 148, 180, 148, 170, 151 | 128, 160 |

Three alternated runs of the two commits on one host showed nothing: its vCPUs waited 245 to 2,473 s per run for the hypervisor, and P99 ranged from 125 ms to 5.8 s on 8 workers.

**Wrong guesses.** The first estimate was 6 ms, the consensus round alone; it missed the wait for the slowest append. The second was 50 ms, from a run with much steal.

**Decision.** Rows stay invisible until the commit. The gain is 25 ms at P50 and 33 ms at P99, and even the prototype's median misses the goal: the watermark alone trails the clock by 81 ms there.
The complete design was only reasoned about, and costs these guarantees or mechanisms:

| case | consequence |
|---|---|
| restart | each output partition is ahead of the commit by its own amount. The new owner must fetch that position after the fence, and suppress rows up to it. That adds a round trip to the stall |
| large epochs | rows of one millisecond have no fixed order, so the log must show all of a member's requests for an epoch together |
| `job update` | rows that were shown under the old job file cannot be recomputed under the new one. An update of a `FAILED` job, which cannot first run on, could repeat or lose a row |
| `job suspend`, `job cancel` | the output topics no longer end at the job's last commit |

It is worth building if a deployment's P99 is within 35 ms of its limit and its jobs are never updated after a failure.
