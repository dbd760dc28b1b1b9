/** Reads a node's configuration file, assembles the node on the real runtime and serves its health probes. */
package dev.gangway.cli.node;
