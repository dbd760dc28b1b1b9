/** Assembles a log node from its shards and its Kafka endpoint. */
package dev.gangway.log;
