/** Kafka connections: framing, API versions and error codes. */
package dev.gangway.log.kafka.wire;
