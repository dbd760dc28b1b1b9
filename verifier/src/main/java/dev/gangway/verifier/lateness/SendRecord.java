package dev.gangway.verifier.lateness;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The records of a load that were appended long enough after their event time to be late.
 *
 * <p>The file has comma-separated lines in any order: {@code producers,COUNT}; {@code follows_redirects}; the word "send" with the
 * components of {@link Send}; and for each {@link ClientStall} its kind in lowercase, its start, its end and, unless it
 * is a pause, its producer.
 *
 * @param followsRedirects whether the clients leave a silent node at once, so that the wait for it may end at any time
 */
public record SendRecord(int producerCount, List<Send> sends, boolean followsRedirects) {
    /** The time from the application to an idle, healthy log, with the stock clients' linger.ms=5. */
    public static final long TRANSIT_MS = 10;

    public SendRecord(int producerCount, List<Send> sends) {
        this(producerCount, sends, false);
    }

    /** Returns the default path of the send record that belongs to {@code reportFile}. */
    public static Path resolveFile(Path reportFile) {
        return reportFile.resolveSibling(reportFile.getFileName() + ".sends.csv");
    }

    /** Merges the send records of several load processes. */
    public static SendRecord readFiles(List<Path> files) throws IOException {
        List<Send> sends = new ArrayList<>();
        int producerCount = 0;
        boolean followsRedirects = true;
        for (Path file : files) {
            SendRecord part = readFile(file);
            producerCount += part.producerCount;
            sends.addAll(part.sends);
            followsRedirects &= part.followsRedirects;
        }
        return new SendRecord(producerCount, sends, followsRedirects);
    }

    private static SendRecord readFile(Path file) throws IOException {
        List<Send> sends = new ArrayList<>();
        List<ClientStall> stalls = new ArrayList<>();
        int producerCount = 0;
        boolean followsRedirects = false;
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                String[] fields = line.split(",", -1);
                try {
                    switch (fields[0]) {
                        case "producers" -> producerCount = Integer.parseInt(fields[1]);
                        case "follows_redirects" -> followsRedirects = true;
                        case "send" -> sends.add(Send.parseFields(fields));
                        default -> stalls.add(ClientStall.parseFields(fields));
                    }
                } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                    throw new IOException("send record " + file + " has the invalid line '" + line + "'", e);
                }
            }
        }
        sends.replaceAll(new ClientStallIndex(stalls)::applyStalls);
        return new SendRecord(producerCount, sends, followsRedirects);
    }
}
