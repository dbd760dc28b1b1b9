# The HTTP API, metrics and page

These choices were reasoned about, not measured.

- **Netty rather than the JDK's server.** Netty is already a dependency and takes the same TLS credentials as the other ports. A
  command that waits for a job's first commit holds no thread. One request per connection bounds the work that a client can queue.
- **The client polls all coordinators in parallel.** Trying them in turn costs a timeout for each paused one, and a refusal for
  slots must take under 2 s. A command without a response after 3 s is repeated with its request id, wherever the leader then is.
- **Cross-origin requests** are stopped by `Origin`, content type and `Host` checks. A token would do too, but every local client
  and Prometheus would have to read it from a file.
- **Metrics come from the status records at scrape time**, so only coordinators have an HTTP port and the data path has no metrics
  library. The price is that latencies are gauges of percentiles, which cannot be aggregated.
- **The page is plain modules and SVG**, with no build step. All strings become text nodes, and the content security policy forbids
  inline scripts. A table of 150 workers is several screens long, so workers are a grid, with a table only of those that are not up.
- **A standby sends the browser to the leader** instead of proxying. Proxying would keep the charts through a failover, but the
  standby would read the leader's API with its own certificate on the user's behalf.
