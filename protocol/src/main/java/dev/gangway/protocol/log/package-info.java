/** The messages between workers and log nodes, and the format of batches and fault reports. */
package dev.gangway.protocol.log;
