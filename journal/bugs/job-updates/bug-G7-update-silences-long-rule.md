# G7: an update silenced a 30-day rule for 30 days

**Found by** a model tester (`rules/update-silences-long-rule`): no row and no lookup after a change of `where`, while the dry run said "computed from retained input".

**Cause.** Only the stage's bootstrap found out how much input was retained, after the switch had discarded the state.

**Fix.** `DiscardedState` compares the read range of each stage that ends, and of its replacement, with the deletions that the log reports. It refuses the update unless the request has `discard_state`. The former stage counts too, since the undo
needs its input. A running backfill computes no stage again, so it always needs the consent. The dry run names the gap of an added stage.

| option | outcome |
|---|---|
| a warning in the dry run | rejected. Most updates have no dry run, and there is no undo |
| compare with the topic's retention setting | rejected. It refuses every long rule on a young topic. The setting is only the bound while the log does not report, and the update then waits |
| require consent for a lower `deduplicate.retention` too | rejected. Forgetting ids is that update's stated purpose, and the remedy for a full disk. The plan says that it is final |

**What the first fix missed.** The outputs of a job share their shards, and a shard reported one time for all of them, which was bounded by the topic's current retention. A model tester raised that retention after the refusal,
and the repeated update of the reader then lost 155 of 420 rows. From cluster version 8 on, an output shard reports the time of each topic. Before the finalization, the bound still applies.

**What remains.** The check allows 5 s for deletions until the log has the update's pin. If a topic's very first deletion falls into that moment, no report shows it. The stage then starts late, with a `Coverage` line.

**Test.** `DiscardedStateTest` draws retentions around the read range. An update must be refused, or else it and its undo must skip no row.
