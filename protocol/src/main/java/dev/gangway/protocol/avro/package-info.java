/** Limits, names and projections of Avro schemas. */
package dev.gangway.protocol.avro;
