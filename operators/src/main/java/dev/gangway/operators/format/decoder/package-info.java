/** Decodes input records in JSON or Avro to the fields that a job uses. */
package dev.gangway.operators.format.decoder;
