/** Converts failures of requests to the errors that clients receive. */
package dev.gangway.coordinator.request;
