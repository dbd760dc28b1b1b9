# Page faults in garbage collection pauses

**Problem.** With 8 workers at 2M events/s, the collectors' threads used 0.3 cores of user time and 1.0 of system time, and each shuffle waited 11 to 15 ms at the median for some worker's pause.
New state is copied to memory that was never touched. On these VMs a first touch takes about 4 ms per MiB, since the hypervisor faults too.

`-XX:+AlwaysPreTouch` showed the possible gain: in one run each at 1.2M events/s, the median from close to commit fell from 142 to 21 ms. The first run also had 3 cores of steal.

| option | outcome |
|---|---|
| `AlwaysPreTouch` by default | A local cluster's heaps are 80% of the host's memory, and touching 90 GiB took over five minutes |
| a background thread that allocates and drops large arrays | reasoned: it faults inside the VM, so a safepoint waits for it, and a pause meanwhile takes the untouched regions behind it |
| a smaller young generation | reasoned: shorter pauses, but the same total |
| state outside the heap | reasoned: no copying at all, but every table would change |
| **`madvise(MADV_POPULATE_WRITE)` just above the used heap, from a background thread** | built, with JNA, since Java 17 has no other way to make the call |

8 workers at 1M events/s with three replicas on disk, 25 s after a warm-up of 20 s, alternately in a new VM:

| | P99, ms | worker µs per event |
|---|---|---|
| without | 215, 172, 152 | 5.3, 5.4, 5.5 |
| with | 145, 155, 151 | 5.0, 5.0, 5.1 |

The first pair shows the gain. Later runs reuse memory that the hypervisor has already mapped, so their faults are cheap with or without the thread.
The thread does not remove the faults' CPU time, and on a host whose cores are all busy it gains nothing.
