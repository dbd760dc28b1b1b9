/** The verifier's own model of a job file, its rules and its update history. */
package dev.gangway.verifier.job;
