/** Builds the entries of an input shard on its leader: producers' batches, clock entries and fault reports. */
package dev.gangway.log.input;
