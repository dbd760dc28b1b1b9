# Seed 540 timed out, and its workload was shrunk

A seed with nine aggregates in one stage missed the simulation's limit for catching up. The generated stages then got fewer aggregates, without a proven cause. They have all nine again.

**Wrong guesses.** That the hot key's rows were appended too slowly, and that the job's two copies refused each other's ranges.

**Cause.** The seed limits a range to 400 bytes instead of 8 MiB. A larger changelog step is sent in parts, one for each round trip. With those entries most steps of the hot key group were larger,
and its changelog was over 35 s behind while the rows of its partition were current.

**Proof.** At `bda487c4` with the former workload, the job takes 56.9 s to catch up after its last restart. With the same run up to that restart, and then a fourfold limit for changelogs alone, it takes 0.23 s.

**The test was wrong.** It scales the bytes of a part by 1/20,000, but not its round trip. With the real limit, a key group needs 800 MB/s of changelog to send every step in parts.
Seed 4001025 of `c2975c32` showed the same with `include`: its changelog advanced at 0.6 times real time, and the seed passes with 1,600 bytes.
So all seeds with rules get ranges of that size. Their workload, faults and time limits are unchanged. Sending parts without waiting was rejected: a part could then follow another writer's. [That was solved later](../workers/bug-A62-one-part-for-each-round-trip.md), and the seeds have 400 bytes again.

## Seed 4000620: the copies do refuse each other

At `c2975c32`, a bridge's outage of 65 s put about 100 KB into one step of a job with two copies, and that seed timed out too. **Wrong guesses:** a stuck fetch, and a fault's hold.

**Cause.** The product was wrong this time. A refusal and the winner's answer leave with the same commit, so both copies sent their next part at once, and each won half of the races. The loser starts its step again.
In 20 s, 683 parts were accepted and as many refused.

**Fix.** A writer that is refused within a step backs off. Its next part then has an outdated position, and cannot interrupt a writer that advances. The seed reaches its watermark at second 73, after the outage has ended at 68; before, it took until about second 177.
`CompetingPartsTest` fails without the backoff.
