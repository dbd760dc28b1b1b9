/** The load generator: events, their schedule and the producers that send them. */
package dev.gangway.verifier.load;
