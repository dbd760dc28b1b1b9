package dev.gangway.cli.tls;

import static dev.gangway.cli.command.Help.EXAMPLE;

import dev.gangway.cli.command.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code tls} commands. */
@Command(
        name = "tls",
        description = "Create certificates for tests.",
        footer = EXAMPLE + "tls create --out certificates")
public final class TlsCommand {
    @Command(
            name = "create",
            description = "Create a test CA, and certificates for the roles node, admin, produce, consume and monitor.",
            footer = EXAMPLE + "tls create --out certificates --hosts host-1,host-2,10.0.0.3")
    void createCertificates(
            @Option(names = "--out", paramLabel = "DIR", required = true, description = "A new or empty directory.")
                    Path outputDirectory,
            @Option(
                            names = "--hosts",
                            paramLabel = "HOST",
                            split = ",",
                            description = "The nodes' host names and IP addresses. Loopback is always included.")
                    @Nullable
                    List<String> hosts,
            @Mixin Output output)
            throws IOException {
        TestCertificates.createFiles(outputDirectory, hosts == null ? List.of() : hosts);
        output.printResult(
                Map.of("directory", outputDirectory.toAbsolutePath().toString()),
                () -> "Created ca.pem, node.pem, admin.pem, produce.pem, consume.pem and monitor.pem in "
                        + outputDirectory + ".");
    }
}
