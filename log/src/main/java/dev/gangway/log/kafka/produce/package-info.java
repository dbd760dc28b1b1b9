/** Handles Kafka's produce requests, and validates their batches. */
package dev.gangway.log.kafka.produce;
