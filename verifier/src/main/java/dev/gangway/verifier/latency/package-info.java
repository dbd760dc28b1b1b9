/** Measures the latency of output rows, and its timeline around faults. */
package dev.gangway.verifier.latency;
