package dev.gangway.cli.node;

import dev.gangway.cli.command.ErrorReporter;
import dev.gangway.cli.tls.TlsFiles;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.runtime.Role;
import dev.gangway.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.Security;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The entry point of a local cluster's nodes. It equals {@code node run}, without the cost of parsing options. */
public final class NodeMain {
    private static final String NAME_CACHE_PROPERTY = "networkaddress.cache.ttl";
    private static final String NAME_CACHE_SECONDS = "1";

    private NodeMain() {}

    /** The only argument is the configuration file. */
    public static void main(String[] arguments) {
        try {
            runNode(Path.of(arguments[0]), false);
        } catch (IOException | InterruptedException | RuntimeException error) {
            System.exit(ErrorReporter.reportError(error));
        }
    }

    /** Returns only by throwing. A signal ends the process at once, which is as safe as any other crash. */
    public static void runNode(Path configFile, boolean insecure) throws IOException, InterruptedException {
        limitNameCaching();
        NodeConfig config = NodeConfigFile.readConfig(configFile);
        if (config.tls() == null && !insecure && !config.insecure()) {
            requireLoopback(config);
        }
        Path baseDirectory = configFile.toAbsolutePath().resolveSibling("");
        new NodeAssembly(config, baseDirectory, loadCredentials(config, baseDirectory)).startNode();
        LoggerFactory.getLogger(NodeMain.class)
                .info(
                        "Started node={} address={} pid={}",
                        config.id(),
                        config.address(),
                        ProcessHandle.current().pid());
        Thread.currentThread().join();
    }

    /** A rescheduled container keeps its name and changes its IP address. The JDK and gRPC cache names for 30 s by default. */
    private static void limitNameCaching() {
        Security.setProperty(NAME_CACHE_PROPERTY, NAME_CACHE_SECONDS);
        Security.setProperty("networkaddress.cache.negative.ttl", NAME_CACHE_SECONDS);
        // gRPC reads the system property of the same name.
        System.setProperty(NAME_CACHE_PROPERTY, NAME_CACHE_SECONDS);
    }

    private static @Nullable TlsCredentials loadCredentials(NodeConfig config, Path baseDirectory) {
        TlsFiles files = config.tls();
        if (files == null) {
            return null;
        }
        TlsCredentials credentials = files.loadCredentials(baseDirectory);
        if (!credentials.getRoles().contains(Role.NODE)) {
            throw CommandException.createUsageError(
                    "the subject of tls.certificate=" + files.certificate() + " lacks OU=node");
        }
        return credentials;
    }

    static void requireLoopback(NodeConfig config) throws IOException {
        if (!Arrays.stream(InetAddress.getAllByName(config.getBindAddress().host()))
                .allMatch(InetAddress::isLoopbackAddress)) {
            throw CommandException.createUsageError(
                    (config.listenAddress() == null ? "address=" : "listen_address=") + config.getBindAddress()
                            + " is not a loopback address, and without TLS anyone who reaches it controls the cluster;"
                            + " configure tls, or pass --insecure to accept that");
        }
    }
}
