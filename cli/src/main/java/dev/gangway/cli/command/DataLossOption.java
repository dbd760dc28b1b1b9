package dev.gangway.cli.command;

import picocli.CommandLine.Option;

/** The confirmation that a command which can lose acknowledged data requires. */
public final class DataLossOption {
    @Option(names = "--accept-data-loss", required = true, description = "Confirm that acknowledged data may be lost.")
    boolean accepted;
}
