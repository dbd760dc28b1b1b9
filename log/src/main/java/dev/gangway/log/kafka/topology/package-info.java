/** The view of brokers and partition leaders that Kafka clients receive. */
package dev.gangway.log.kafka.topology;
