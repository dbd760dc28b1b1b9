/** The interfaces between a keyed stage and the code that executes it. */
package dev.gangway.operators.stage;
