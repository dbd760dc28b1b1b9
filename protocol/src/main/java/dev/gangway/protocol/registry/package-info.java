/** The schema id prefix of values, and the client of a schema registry. */
package dev.gangway.protocol.registry;
