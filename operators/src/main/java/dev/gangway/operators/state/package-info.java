/** The data structures of keyed state, their changelog format and memory accounting. */
package dev.gangway.operators.state;
