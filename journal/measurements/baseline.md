# The baseline

Commit `97690cb`, tagged `baseline`, is the first measured commit that runs the main job end to end within its latency limit. Later gains are
measured against it with `benchmarks/run --checkout`, or with its own `benchmarks/run`.

The host is a KVM guest with 32 AMD EPYC vCPUs, 125 GiB and one virtual disk, with nothing else running. Each row is one run of `benchmarks/run`
with its defaults: 8 workers, 3 log nodes, 3 coordinators, 500,000 events/s for 90 s, every row recounted. Latency is in milliseconds, for the worst
topic, without the first 10 s.

| commit | fault | verdict | P50 | P99 | P99.9 | late | stall | catch-up | worker µs/event | log µs/event |
|---|---|---|---|---|---|---|---|---|---|---|
| `97690cb` | none | exact | 117 | 188 | 234 | 0.054% | 176 | | 7.7 | 10.6 |
| `97690cb` | `kill:worker@45` | exact | 118 | 252 | 528 | 0.166% | 679 | 711 | 9.1 | 11.4 |
| `e193d02` | none | exact | 207 | 571 | 804 | 3.27% | 428 | | 7.1 | 10.8 |
| `e193d02` | `kill:worker@45` | exact | 124 | 230 | 577 | 0.107% | 635 | 721 | 9.1 | 11.4 |

The third row was the first run in a new guest. The hypervisor withheld 2.3 cores, probably to back pages that the guest touched for the first time.
Since then, a new guest writes to most of its memory once before any run, and steal stays at or below 0.5 cores.

The baseline does not sustain 2M events/s on 8 workers: after 25 s its P50 is 10 s with 150 input partitions, and 2 s with 16.
