package dev.gangway.cli.node;

import dev.gangway.cli.command.CommandException;
import dev.gangway.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Connects one node's components to real threads, sockets and files. With {@code credentials}, every port uses TLS. */
public record NodeAssembly(
        NodeConfig config, Path baseDirectory, @Nullable TlsCredentials credentials) {
    @SuppressWarnings("DoNotCallSuggester")
    public void startNode() throws IOException {
        throw CommandException.createFailure("role=" + config.role() + " is not implemented in this build");
    }
}
