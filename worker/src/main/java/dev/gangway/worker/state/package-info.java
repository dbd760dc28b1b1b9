/** Holds key groups between attempts, and restores or follows them from their changelogs. */
package dev.gangway.worker.state;
