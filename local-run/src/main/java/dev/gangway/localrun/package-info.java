/** Executes a job over a CSV or JSON Lines file, without a cluster, for {@code job run}. */
package dev.gangway.localrun;
