/** Validates administrative commands, and applies each request once. */
package dev.gangway.coordinator.admin;
