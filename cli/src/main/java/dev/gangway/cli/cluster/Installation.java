package dev.gangway.cli.cluster;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files from which this process runs, as {@code bin/gangway} reports them in system properties. */
public final class Installation {
    private static final String HOME_PROPERTY = "gangway.home";
    private static final String ARCHIVE_PROPERTY = "gangway.archive";

    private Installation() {}

    /** The directory that holds {@code bin}, {@code conf} and {@code examples}. */
    public static Path getHomeDirectory() {
        String home = System.getProperty(HOME_PROPERTY);
        if (home == null) {
            throw CommandException.createFailure("property " + HOME_PROPERTY + " is not set; run bin/gangway");
        }
        return Path.of(home);
    }

    static Path getJavaExecutable() {
        return Path.of(System.getProperty("java.home"), "bin", "java");
    }

    static String getClassPath() {
        return System.getProperty("java.class.path");
    }

    /** The JVM options with which {@code bin/gangway node run} would start, and those of an {@code oversubscribed} worker. */
    static List<String> listNodeJvmOptions(NodeRole role, boolean oversubscribed) {
        Path configDirectory = getHomeDirectory().resolve("conf");
        List<String> options = new ArrayList<>(
                List.of("@" + configDirectory.resolve("common.jvm"), "@" + configDirectory.resolve("node.jvm")));
        if (role == NodeRole.WORKER) {
            options.add("@" + configDirectory.resolve("worker.jvm"));
        }
        if (role == NodeRole.COORDINATOR || oversubscribed) {
            options.add("@" + configDirectory.resolve("c1.jvm"));
        }
        String archiveFile = System.getProperty(ARCHIVE_PROPERTY);
        if (archiveFile != null) {
            options.add("-XX:SharedArchiveFile=" + archiveFile);
        }
        return options;
    }
}
