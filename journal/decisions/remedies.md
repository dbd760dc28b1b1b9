# Remedies that work during their fault

**Problem.** An update takes effect at a watermark, or at the end of a bootstrap. A full disk or a refused schema prevents both, so the documented remedy was stored and changed nothing (G40 to G42).

**Invariant.** A remedy's first step needs only a metadata commit, and frees what its next step needs.

| step | needs | frees |
|---|---|---|
| a refused bootstrap of a removed stage fails | a commit | its appends, and the next bootstrap |
| a pin gets `obsoleteThroughMs` | the next assignment | the refusal: those bytes count in no claim, and cover what the job will write for its backlog |
| the watermark passes the switch | a few seconds of input | the pins |
| the leader raises a changelog's start offsets, and the replicas erase | a `TRIM` entry, and space for one segment | the disk |

| option | outcome |
|---|---|
| move the pins at the update | rejected. A replay of the last round of corrections, or of a lookup's 5 s, needs those batches |
| end the watermark's hold | rejected. The refused records would be late |
| erase only deleted changelog topics | not enough. After a shorter `deduplicate.retention`, a window changelog of a few bytes still pins every segment |
| always erase what no pin covers | not built. A job with a long window and short ids would rewrite every segment on the event loop |
| only leave obsolete bytes out of the claim | failed in 4 of 14 seeds of `RandomRemediesTest`, at half of the disk. Input that arrives during the hold counts three times, so a few seconds of it renewed the refusal and the hold |
| delete a removed stage's changelog before the switch | rejected. The running definition still reports its exceptions, and the stage may be added again meanwhile. A second time in the pin is reversible |
| fail every removed bootstrap, or after a timeout | rejected. It would drop promised rows without a fault |

**A backlog above the free space.** With all of that, G41's reproduction still failed: the changelogs shrank from 33 to 8 MiB, but the producer's queue of 100,000 records was accepted until its promise renewed the refusal.
The watermark stayed held for the remaining 140 s, also after that producer had stopped, since a probe of one record a second was refused too.

| option | outcome |
|---|---|
| move the watermark to the last accepted batch after `failover_timeout` | rejected. The rest of the backlog would be late, or expire |
| a smaller promise for held input | rejected. A backlog uses up any fixed limit before its producer stops |
| reduce the promise in shrinking steps, by at most a quarter | failed the reproduction. The topic was probably too far above its limit, since a refusal comes some ticks late |
| steps that the reports enforce | passed the reproduction once in two runs. The backlog seems to have exceeded each step by megabytes, so the leaders now count each request |
| every 30 s, let the input of running jobs grow by a small part of the free space (`RetryAllowance`) | **kept.** Once the producers' demand fits into one step, the hold ends by its ordinary rule |

**Wrong guess.** The first version erased nothing for five minutes: a changelog topic has the default retention of 24 h, from which the erase delay follows.

**Costs.** While a disk refuses any topic, changelog segments are rewritten, one at a time on each node. A removed stage that is still being computed loses its last rows if the disk is full for any reason.
A backlog that exceeds the remaining space keeps the job waiting until it is dropped or its producer stops. The pin's field and the erasure need cluster version 8.
