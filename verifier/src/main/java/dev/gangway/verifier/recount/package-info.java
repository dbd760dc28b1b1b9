/** Recomputes a job's rows from its input, and compares them with its output topics. */
package dev.gangway.verifier.recount;
