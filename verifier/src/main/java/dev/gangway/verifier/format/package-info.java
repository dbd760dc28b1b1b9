/** The verifier's own decoders of JSON, Avro, keys and timestamps. */
package dev.gangway.verifier.format;
