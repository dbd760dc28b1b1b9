/** The stage that writes the rows of the exceptions topic. */
package dev.gangway.operators.exception;
