package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.job.Durations;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The recent incidents of the cluster. Each kind has its own limit, so frequent incidents displace no rare ones.
 *
 * @param leaderId the coordinator that was active last; null before the first one
 * @param incidents in the order of their first record
 */
public record IncidentHistory(@Nullable String leaderId, List<Incident> incidents) {
    static final IncidentHistory EMPTY = new IncidentHistory(null, List.of());
    static final int MAX_ENDED_PER_KIND = 20;

    /** A kind and a subject have at most one incident that has not ended. */
    public @Nullable Incident findOpenIncident(Incident.Kind kind, String subject) {
        return incidents.stream()
                .filter(incident -> incident.endMs() == null
                        && incident.kind() == kind
                        && incident.subject().equals(subject))
                .findFirst()
                .orElse(null);
    }

    /** Replaces the open incident of the same kind and subject, if there is one. */
    IncidentHistory putIncident(Incident incident) {
        List<Incident> updated = new ArrayList<>(incidents);
        Incident open = findOpenIncident(incident.kind(), incident.subject());
        if (open == null) {
            updated.add(incident);
        } else {
            updated.set(updated.indexOf(open), incident);
        }
        List<Incident> ended = updated.stream()
                .filter(other -> other.kind() == incident.kind() && other.endMs() != null)
                .toList();
        if (ended.size() > MAX_ENDED_PER_KIND) {
            updated.remove(ended.get(0));
        }
        return new IncidentHistory(leaderId, List.copyOf(updated));
    }

    /** {@code lastCommitMs} is that of any running job, and so bounds the time without an active coordinator. */
    IncidentHistory recordLeader(String nodeId, long timeMs, OptionalLong lastCommitMs) {
        IncidentHistory history = new IncidentHistory(nodeId, incidents);
        if (leaderId == null) {
            return history;
        }
        String detail = nodeId + (nodeId.equals(leaderId) ? " became active again" : " took over from " + leaderId);
        if (lastCommitMs.isPresent() && lastCommitMs.getAsLong() < timeMs) {
            detail += ", " + Durations.formatApproximately(timeMs - lastCommitMs.getAsLong())
                    + " after the last commit of a job";
        }
        return history.putIncident(new Incident(Incident.Kind.COORDINATOR_FAILOVER, nodeId, timeMs, timeMs, detail));
    }
}
