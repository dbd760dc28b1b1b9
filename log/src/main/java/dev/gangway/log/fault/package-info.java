/** Detects the faults that may delay producers, and reports them in input shards so that watermarks wait. */
package dev.gangway.log.fault;
