/** Validates, reads and transcodes Avro binary datums, and writes keys as datums. */
package dev.gangway.operators.format.avro;
