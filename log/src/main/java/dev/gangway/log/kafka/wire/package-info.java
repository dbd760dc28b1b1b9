/** Kafka connections: framing, API versions, error codes and the memory budget of responses. */
package dev.gangway.log.kafka.wire;
