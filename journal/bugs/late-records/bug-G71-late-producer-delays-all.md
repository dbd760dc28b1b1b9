# G71: one producer with late records delayed every key's rows

**Found by** a model tester. Events that were 0 to 20 s old raised the median latency from 89 to 1,094 ms, and 96% of them were late anyway.

**Cause.** A producer's position never decreases, and records far below it are left out of its median. With unordered times it therefore stays near the newest ones, within `producer_timeout`, and the producer seems about to catch up.

**Fix.** `HoldCredit`: time in which a producer is behind, and most of its records would be late even at its own position, costs credit. Without credit it holds nothing. The rule applies from cluster version 8.

| option | outcome |
|---|---|
| no hold after a second of mostly late records | rejected on paper. An ordered producer that starts 1.5 s behind has only late records until the watermark has waited for it, and would never get that wait |
| the same, with records that are late at the producer's position | rejected on paper. A producer that mostly resends old copies would lose its hold in a backlog |
| that, with credit of `producer_timeout`, or `failover_timeout` in a fault's backlog | the first fix. A model tester resent five old copies with each ordered event that was 1 s behind, and 2,227 of 5,762 first copies were late (resent-copies-end-hold) |
| **that, counting only records within twice `producer_timeout` of the position** | chosen. Unordered times are dense just below the position, and a replay's are not. A majority of copies that recent still ends the hold |

**Cost.** The minority of such a producer's records that the hold used to save is late now, and gets corrections.

**Tests.** In `SteadyProducerTest`: `producerWhoseRecordsAreMostlyLateDoesNotDelayAPromptOne`, `producerThatIsBehindHoldsAgainOnceItsRecordsAreOrdered`, `resentCopiesDoNotEndTheHoldOfAProducerThatIsBehind` and `pauseOfAProducerThatResendsMostRecordsIsCovered`.
