/** Validates and scans JSON in place, and writes the parts of JSON rows. */
package dev.gangway.operators.format.json;
