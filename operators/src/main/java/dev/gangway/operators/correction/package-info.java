/** Computes the corrections of window rows that late records have made wrong. */
package dev.gangway.operators.correction;
