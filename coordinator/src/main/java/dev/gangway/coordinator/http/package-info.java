/** The HTTP server for the admin API, the metrics and the web page. */
package dev.gangway.coordinator.http;
