/** Encodes output rows in JSON or Avro, their record batches, and sample events. */
package dev.gangway.operators.format.encoder;
