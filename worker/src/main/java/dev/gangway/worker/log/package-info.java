/** The worker's client of the log, and the appending of rows and changelog batches. */
package dev.gangway.worker.log;
