/** The sliding window stage: counts, aggregates, rules and their state. */
package dev.gangway.operators.window;
