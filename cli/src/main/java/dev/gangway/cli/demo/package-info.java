/** The {@code demo} command: runs the example job under load on a local cluster, and verifies its rows. */
package dev.gangway.cli.demo;
