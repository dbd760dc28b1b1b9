/** Handles Kafka's requests for metadata, topics and configurations. */
package dev.gangway.log.kafka.admin;
