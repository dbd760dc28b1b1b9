/** The {@code topic} commands, including the console producer and consumer. */
package dev.gangway.cli.topic;
