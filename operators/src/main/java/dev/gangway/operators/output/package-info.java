/** Cuts ranges of output rows at the position that a partition has already reached. */
package dev.gangway.operators.output;
