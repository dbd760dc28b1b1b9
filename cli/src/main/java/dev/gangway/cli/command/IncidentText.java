package dev.gangway.cli.command;

import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.job.Durations;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The readable form of the history in a job's or the cluster's status. */
public final class IncidentText {
    private IncidentText() {}

    /** A table after an empty line, oldest first; empty if there are no {@code incidents}. */
    public static String formatIncidents(List<Incident> incidents) {
        Table table = new Table("INCIDENT TIME", "KIND", "DURATION", "DETAIL");
        incidents.stream()
                .sorted(Comparator.comparingLong(Incident::startMs))
                .forEach(incident -> table.addRow(
                        Instant.ofEpochMilli(incident.startMs()),
                        incident.kind().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                        formatDuration(incident),
                        incident.detail()));
        return incidents.isEmpty() ? "" : "\n\n" + table;
    }

    private static @Nullable String formatDuration(Incident incident) {
        Long endMs = incident.endMs();
        if (endMs == null) {
            return "ongoing";
        }
        return endMs == incident.startMs() ? null : Durations.formatApproximately(endMs - incident.startMs());
    }
}
