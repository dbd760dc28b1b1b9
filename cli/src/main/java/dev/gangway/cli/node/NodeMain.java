package dev.gangway.cli.node;

import dev.gangway.cli.command.CommandException;
import dev.gangway.cli.command.ErrorReporter;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.LoggerFactory;

/** The entry point of a local cluster's nodes. It equals {@code node run}, without the cost of parsing options. */
public final class NodeMain {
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
    static void runNode(Path configFile, boolean insecure) throws IOException, InterruptedException {
        NodeConfig config = NodeConfigFile.readConfig(configFile);
        if (!insecure && !config.insecure()) {
            requireLoopback(config);
        }
        new NodeAssembly(config, configFile.toAbsolutePath().resolveSibling("")).startNode();
        LoggerFactory.getLogger(NodeMain.class)
                .info(
                        "Started node={} address={} pid={}",
                        config.id(),
                        config.address(),
                        ProcessHandle.current().pid());
        Thread.currentThread().join();
    }

    static void requireLoopback(NodeConfig config) throws IOException {
        if (!Arrays.stream(InetAddress.getAllByName(config.address().host()))
                .allMatch(InetAddress::isLoopbackAddress)) {
            throw CommandException.createUsageError("address=" + config.address()
                    + " is not a loopback address, and without TLS anyone who reaches it controls the cluster;"
                    + " pass --insecure to accept that");
        }
    }
}
