/** The settings of a log node, the services that its shards share, and its interface to the Kafka endpoint. */
package dev.gangway.log.node;
