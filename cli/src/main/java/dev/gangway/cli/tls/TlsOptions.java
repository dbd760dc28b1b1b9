package dev.gangway.cli.tls;

import dev.gangway.commandsupport.CommandException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command authenticates to a cluster. */
public final class TlsOptions {
    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            defaultValue = "${env:GANGWAY_TLS_CA}",
            description = "With --connect: the cluster's CA certificate (default: GANGWAY_TLS_CA).")
    private @Nullable String ca;

    @Option(
            names = "--tls-cert",
            paramLabel = "FILE",
            defaultValue = "${env:GANGWAY_TLS_CERT}",
            description = "Your certificate (default: GANGWAY_TLS_CERT).")
    private @Nullable String certificate;

    @Option(
            names = "--tls-key",
            paramLabel = "FILE",
            defaultValue = "${env:GANGWAY_TLS_KEY}",
            description = "Its key, unless it is in the same file (default: GANGWAY_TLS_KEY).")
    private @Nullable String key;

    /** Null if no option is given. */
    public @Nullable TlsFiles getFiles() {
        if (ca == null && certificate == null && key == null) {
            return null;
        }
        if (ca == null || certificate == null) {
            throw CommandException.createUsageError("TLS needs both --tls-ca and --tls-cert");
        }
        return new TlsFiles(ca, certificate, key);
    }
}
