/** The {@code tls} commands, test certificates and the TLS options of clients. */
package dev.gangway.cli.tls;
