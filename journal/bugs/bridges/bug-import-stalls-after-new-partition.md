# An import's progress stopped for good after a new partition

- **Found by** a model tester, who added a partition while a follower was down.
- **Cause:** the new session awaited the last successful probe, which had the former partition count, and replaced a probe only after reaching it. End offsets from before a truncation had the same effect.
- **Fix:** `ProgressTracker` awaits only a probe with the reader's partition count, and replaces it once a later probe has a lower end offset.
- **Test:** `ProgressTrackerTest`.
