/** Applies the topics' retention and the jobs' pins to a shard, and erases expired records from its files. */
package dev.gangway.log.retention;
