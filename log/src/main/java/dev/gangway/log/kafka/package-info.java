/** Assembles the Kafka endpoint from its request handlers. */
package dev.gangway.log.kafka;
