/** Records the sends and stalls of producers, and attributes each late record to a cause. */
package dev.gangway.verifier.lateness;
