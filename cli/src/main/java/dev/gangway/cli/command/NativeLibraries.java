package dev.gangway.cli.command;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The zstd and snappy codecs and Netty extract native libraries into the temporary directory, and cannot load them if it
 * is mounted {@code noexec}. This class points them to a directory that works. They delete their files when the JVM exits normally.
 */
public final class NativeLibraries {
    private static final List<String> DIRECTORY_PROPERTIES =
            List.of("ZstdTempFolder", "org.xerial.snappy.tempdir", "io.netty.native.workdir");

    private NativeLibraries() {}

    /**
     * Selects the first of the usual directories, and then of {@code fallbacks}, that allows execution. A property that is
     * already set stays. Returns false if there is no such directory.
     */
    public static boolean selectDirectory(Path... fallbacks) {
        Optional<Path> directory = Stream.concat(
                        Stream.of("java.io.tmpdir", "gangway.home", "user.home")
                                .map(System::getProperty)
                                .filter(Objects::nonNull)
                                .map(Path::of),
                        Stream.concat(Stream.of(fallbacks), Stream.of(Path.of(""))))
                .map(Path::toAbsolutePath)
                .filter(NativeLibraries::allowsExecution)
                .findFirst();
        directory.ifPresent(path ->
                DIRECTORY_PROPERTIES.forEach(name -> System.getProperties().putIfAbsent(name, path.toString())));
        return directory.isPresent();
    }

    /** Avoids {@link Files#createTempFile}, whose random generator would slow the start of every command. */
    private static boolean allowsExecution(Path directory) {
        File probe = directory
                .resolve(".gangway-probe-" + ProcessHandle.current().pid() + "-" + System.nanoTime())
                .toFile();
        try {
            if (!probe.createNewFile()) {
                return false;
            }
            boolean executable = probe.setExecutable(true) && probe.canExecute();
            Files.delete(probe.toPath());
            return executable;
        } catch (IOException e) {
            return false;
        }
    }
}
