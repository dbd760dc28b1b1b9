/** The messages and the session between a node and the active coordinator. */
package dev.gangway.protocol.control;
