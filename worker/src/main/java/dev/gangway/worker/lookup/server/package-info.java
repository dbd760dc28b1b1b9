/** The client port of a worker's lookups: TLS, the Redis protocol and HTTP, on the thread of its {@link dev.gangway.worker.lookup.LookupRouter}. */
package dev.gangway.worker.lookup.server;
