/** Encodes messages as frames, in CBOR or a fixed binary format. */
package dev.gangway.protocol.wire;
