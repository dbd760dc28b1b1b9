/** Creates, changes and deletes topics, and handles the Kafka requests that log nodes forward. */
package dev.gangway.coordinator.topic;
