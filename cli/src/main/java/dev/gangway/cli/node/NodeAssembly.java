package dev.gangway.cli.node;

import dev.gangway.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.Path;

/** Connects one node's components to real threads, sockets and files. */
public record NodeAssembly(NodeConfig config, Path baseDirectory) {
    @SuppressWarnings("DoNotCallSuggester")
    public void startNode() throws IOException {
        throw CommandException.createFailure("role=" + config.role() + " is not implemented in this build");
    }
}
