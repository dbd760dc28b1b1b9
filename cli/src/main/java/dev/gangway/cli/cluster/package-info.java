/** The {@code cluster} and {@code node} commands, and the directory and processes of a local cluster. */
package dev.gangway.cli.cluster;
