/** Reads topics and their schemas with Kafka's Java client. */
package dev.gangway.verifier.kafka;
