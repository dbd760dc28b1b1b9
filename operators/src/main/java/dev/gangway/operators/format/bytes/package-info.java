/** Reads, writes and searches byte arrays: integers, decimals, UTF-8 and Kafka record framing. */
package dev.gangway.operators.format.bytes;
