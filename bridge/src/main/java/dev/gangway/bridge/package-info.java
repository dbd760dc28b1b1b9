/**
 * Copies a topic from or to an Apache Kafka cluster, exactly once. The position is stored in the target, atomically
 * with the records.
 */
package dev.gangway.bridge;
