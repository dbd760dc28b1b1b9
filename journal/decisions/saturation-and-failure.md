# Telling a saturated node from a failed one

## Problem

Every detector measured a delay, and a delay has the same value for a queue, a lost packet and a broken path. So each timeout traded false exclusions against long stalls:

| case | in 0.5.0 |
|---|---|
| a backlog drains (K25) | healthy log nodes were excluded, and their leaders' moves prolonged the drain |
| packet loss (K42) | three retransmissions in a row looked like a broken link, and cost a host |
| workers cut off from a log node | the detector waited 3 s, since a saturated log looks the same |
| a slow coordinator (K35) | nodes left it after 1 s and registered again, which kept it slow |
| a zone lost with the active coordinator | the next one waited 2.5 s for nodes that might only be busy |

## Decision

Decide on evidence that load cannot change. The timeouts remain only for faults that give no such evidence.

| evidence | why load does not change it | used for |
|---|---|---|
| a new TCP handshake (`ReachabilityCheck`) | the peer's kernel answers, and a new connection has no queue and no backoff | a stalled member's waits; a new leader's awaited nodes; a silent node |
| the acknowledgement of the open connection | the same | whether a node stays with a silent coordinator |
| bytes stored, against the node's own median (`ThroughputHistory`) | a queue comes with more completed work than usual, and a slow device does not | slow log nodes, stalled leaders, waits for the log |

It removed the link's own timeout, the rule of one exclusion during a backlog, the longer stall timeout while another log node is excluded, and the backoff of registrations.

| option | why not |
|---|---|
| compare a node's throughput with its peers' | reasoned: in a drain all replicas store at the rate of the slowest, which alone has a queue, however small its deficit |
| exclude nothing while the watermark gains on the clock | reasoned: it covers no burst, in which the watermark keeps its pace |
| take as usual only the rates without a backlog | built first. A disk that is slow from the start of a backfill was then never excluded. With the median of two minutes, any rate becomes usual after one |
| an echo through the peer's event loop | reasoned: it queues behind the load, like the frames that it should explain |
| a silence timeout of 400 ms for workers | built, for 200 ms less after a pause. A pause of 450 ms then restarted the job, which `WorkerFailureTest` forbids |

## Measurements

One host of 32 cores, 66 workers, 440,000 events/s, alternately, with the data path of 0.5.0 on both sides. All finished runs were exact. The first run of each side lost
4 to 13 cores to the hypervisor, and a further one of 0.5.0 did not finish.

```sh
benchmarks/run --workers 66 --rate 440000 --ramp 6 --seconds 62 --warm-up 15 --drain 3 --cluster-options='--zones 3' \
  --fault kill:worker-1@22 --fault pause:worker-2@28+5 --fault cut:log-leader@37+5 --fault kill:zone@47
```

| stall in ms | 0.5.0 | with the checks |
|---|---|---|
| a worker killed | 1,023, 365 | 802, 506, 524 |
| a worker paused | 1,954, 1,247 | 1,143, 1,191, 1,155 |
| workers cut off from a log node | 5,735, 4,675 | 985, 955, 928 |
| a zone killed | 9,551, 4,728 | 11,930, 1,426, 1,339 |
| its detection | 3,383, 2,984 | 1,540, 792, 827 |

The kill is not changed by this work; only the second side had zones, and so other standbys.

`benchmarks/packet-loss` drops 20% of the packets between four workers, each way, for 30 s:

| variant | restarts |
|---|---|
| 0.5.0, [earlier runs](../bugs/workers/bug-K35-K42-slow-nodes.md) | 2, 1 |
| path checks | 0, 3, 2, 1, 0 |
| path checks and `TCP_THIN_LINEAR_TIMEOUTS` | 0, 0, 0 |

**Wrong guess:** that the checks would suffice. A lost acknowledgement also doubles the retransmission timeout, so a connection stood still for over 3 s about once per run.
The socket option alone had not helped against a timeout of 1 s.

## What failed

- A refused node kept its connection and asked the followers. They reported it as unable to reach the leader, which then handed over. A refused node now asks nobody.
- The loop of K35 did not show on one host, with either release: 16 workers and a coordinator that was stopped for 250 of every 280 ms registered once. So only `CoordinatorClientTest` shows the change.

## Limits

- A new leader has no history of throughput, so in its first seconds a drain is the usual rate. The higher delay limit of a backlog still applies.
- Only stored bytes count. A log node that is saturated by reads alone is not recognized.
- A paused process accepts connections, so a paused zone still takes the grace period. A proxy that accepts them and then drops the data takes the stall timeout of 3 s.
- In one run on 150 hosts, a zone that was killed with the active coordinator stalled rows for 4.4 s. The next coordinator was active after 0.55 s, but declared the zone lost 1.9 s later, where its checks should take 0.35 s.
  No timer ends at that time. The probable cause is that the checks count probes, and 171 of them ran on a cold loop beside the registrations. That was not traced.
