/** Handles Kafka's fetch and offset search requests, and paces reads of a backlog. */
package dev.gangway.log.kafka.fetch;
