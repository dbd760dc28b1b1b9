# A missing window key concerns only its stage

**Problem.** A record without a window's key was `malformed`. An exception is emitted at its partition's watermark and an event at its later event time, and a replay skips what lies below the
committed watermark. So when `job update` changed the stages, records between those two times changed their class: of 1,000 replayed records, half without the added stage's key, 25 were lost, and
removing the stage emitted 25 twice. Omitting an optional field also kept an event out of every other count. Both update tests missed it, because their new stage copied the first one's key.

| option | verdict |
|---|---|
| keep the class, and remember in each checkpoint which stages applied | the omitted field would still evade the other counts |
| report the missing key at the source | copies would be reported too, and the row would again be emitted at another time than its event |
| report it with the canonical copy, at its effective time (kept) | the event and its report are in one epoch, whatever the stages are |

A missing key is a one-byte tag in the shuffle record, so complete events cost one more comparison for each stage.

Expiry without `deduplicate` had the same dependence, through the largest window size. It now uses the largest size that any window can have. The counts are the same, since a record that is too old for every
window is counted in none, but its reason is `late`.

An upgrade is the same kind of change. A checkpoint therefore records the watermark that the earlier release had committed, and a replay uses that release's classes below it.
