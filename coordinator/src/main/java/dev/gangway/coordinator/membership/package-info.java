/** Registers workers and log nodes, detects failed and slow ones, and detects a rollback of the metadata. */
package dev.gangway.coordinator.membership;
