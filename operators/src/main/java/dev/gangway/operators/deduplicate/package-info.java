/** The stage that selects the canonical event of each id, and its state. */
package dev.gangway.operators.deduplicate;
