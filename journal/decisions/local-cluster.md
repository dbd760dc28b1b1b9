# Processes of a local cluster

These options were reasoned about, not measured.

## Finding a node's process

`cluster status` must report a pid only for a live node, and `cluster stop` must never signal another program.

| option | problem |
|---|---|
| pid file | the pid may be reused; a zombie looks alive, which is common in containers without an init process |
| pid file with the start time | Java derives it from the boot time, which moves when the clock is set |
| a lock in the data directory | the directory may be deleted or replaced, and a lock does not tell Java the pid |
| a marker in the JVM's first argument | needs a scan of the process table |

The marker was chosen. It has no state that can become stale. A zombie has no command line, so it counts as dead. A killed JVM loses its command line
before its sockets close, so `start-node` and `stop` also wait for the ports.

## Stopping

Nodes have no shutdown procedure, and `cluster stop` sends SIGKILL. All acknowledged data is durable anyway, a paused process needs SIGKILL, and
every restart exercises the recovery path.

## Running from a checkout

Maven rewrites jars in place, and a JVM that has one open fails when it next loads a class. The launcher therefore copies each build to a new
directory, and deletes a copy only when no process refers to it.
