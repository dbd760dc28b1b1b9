package dev.gangway.cli.command;

/** Shared text of the commands' help. */
public final class Help {
    /** Begins a command's footer; the example's arguments follow. */
    public static final String EXAMPLE = "%nExample:%n  gangway ";

    private Help() {}
}
