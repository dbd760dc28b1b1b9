/**
 * Opens a node's shards, connects them to the coordinator, and serves the requests of workers and the Kafka endpoint.
 */
package dev.gangway.log.service;
