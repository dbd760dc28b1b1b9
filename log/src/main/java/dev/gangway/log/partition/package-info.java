/** Indexes a shard's entries by partition, offset and time, and tracks producers' sequence numbers. */
package dev.gangway.log.partition;
