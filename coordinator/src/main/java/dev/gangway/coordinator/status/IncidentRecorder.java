package dev.gangway.coordinator.status;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.Incident.Kind;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.cluster.ShardInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the metadata, and logs, when delays, log outages and losses of log nodes begin and end. A new leader continues the open
 * incidents of its predecessor.
 */
public final class IncidentRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(IncidentRecorder.class);

    private static final long CHECK_INTERVAL_MS = 250;
    /** A planned change of a shard's leader is shorter. */
    private static final long MIN_OUTAGE_MS = 1_000;
    /** A condition that returns sooner continues its incident. */
    private static final long MIN_GAP_MS = 1_000;

    private static final String CAUSE_SEPARATOR = "; then ";
    private static final int MAX_CAUSE_COUNT = 4;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final JobStatusReader jobReader;
    private final LogOutages outages;
    /** For each open incident whose condition is absent, the wall clock time since which it is. */
    private Map<Incident, Long> absenceStartsMs = new HashMap<>();

    /** By shard id, so that the first elections of successive new shards do not add up to an outage. */
    private Map<Integer, Long> outageStartsMs = Map.of();

    public IncidentRecorder(LeaderClock clock, MetadataStore store, Membership membership, JobStatusReader jobReader) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.jobReader = jobReader;
        outages = new LogOutages(membership);
    }

    public void start() {
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::recordIncidents);
    }

    private void recordIncidents() {
        if (membership.getRollbackDetector().findRollback() != null || store.isBacklogged()) {
            return;
        }
        long nowMs = clock.getWallClockMs();
        List<Incident> conditions = listConditions(nowMs);
        List<Incident> updates = new ArrayList<>();
        List<Incident> absent =
                new ArrayList<>(store.getProposed().getIncidents().incidents());
        absent.removeIf(incident -> incident.endMs() != null);
        for (Incident condition : conditions) {
            Incident open = store.getProposed().getIncidents().findOpenIncident(condition.kind(), condition.subject());
            absent.remove(open);
            Incident updated = open == null ? condition : addCause(open, condition.detail());
            if (!updated.equals(open)) {
                updates.add(updated);
            }
        }
        Map<Incident, Long> startsMs = new HashMap<>();
        for (Incident incident : isAwaitingLogNodes() ? List.<Incident>of() : absent) {
            long startMs = absenceStartsMs.getOrDefault(incident, nowMs);
            startsMs.put(incident, startMs);
            if (Math.abs(nowMs - startMs) >= MIN_GAP_MS) {
                updates.add(incident.withEnd(startMs));
            }
        }
        absenceStartsMs = startsMs;
        updates.forEach(IncidentRecorder::logIncident);
        store.proposeChanges(
                updates.stream().<Change>map(Change.PutIncident::new).toList());
    }

    private static void logIncident(Incident incident) {
        String title = (incident.kind() + " " + incident.subject()).strip();
        Long endMs = incident.endMs();
        if (endMs == null) {
            LOG.warn("{} since {}: {}", title, Instant.ofEpochMilli(incident.startMs()), incident.detail());
        } else {
            LOG.warn("{} ended after {} ms: {}", title, endMs - incident.startMs(), incident.detail());
        }
    }

    private boolean isAwaitingLogNodes() {
        return store.getCommitted().getLogNodes().stream().anyMatch(node -> membership.isAwaited(node.id()));
    }

    /** What holds now, each as an incident that has not ended. */
    private List<Incident> listConditions(long nowMs) {
        List<Incident> conditions = new ArrayList<>();
        for (LogNodeRecord node : store.getCommitted().getLogNodes()) {
            if (!node.info().alive() && node.hasRegistered() && node.mode() == NodeMode.ACTIVE) {
                conditions.add(new Incident(Kind.LOG_NODE_DOWN, node.id(), nowMs, null, node.id() + " is down"));
            }
        }
        List<ShardInfo> affected = store.getCommitted().getShards().stream()
                .filter(outages::hasOutage)
                .toList();
        outageStartsMs = affected.stream()
                .collect(Collectors.toMap(ShardInfo::id, shard -> outageStartsMs.getOrDefault(shard.id(), nowMs)));
        long outageStartMs = outageStartsMs.values().stream().reduce(nowMs, Math::min);
        String outage = outages.describeOutage(affected);
        if (outage != null
                && outageStartMs < nowMs
                && (nowMs - outageStartMs >= MIN_OUTAGE_MS
                        || store.getProposed().getIncidents().findOpenIncident(Kind.LOG_OUTAGE, "") != null)) {
            conditions.add(new Incident(Kind.LOG_OUTAGE, "", outageStartMs, null, outage));
        }
        for (Job job : store.getCommitted().getJobs()) {
            Timeliness timeliness = job.state().hasEnded() ? null : findTimeliness(job);
            if (timeliness != null && timeliness.delayedForMs() != null) {
                conditions.add(new Incident(
                        Kind.DELAYED_RESULTS,
                        job.spec().name(),
                        nowMs - timeliness.delayedForMs(),
                        null,
                        timeliness.cause()));
            }
        }
        return conditions;
    }

    /** Reading a status changes nothing, so a failure affects only this job's incidents. */
    private @Nullable Timeliness findTimeliness(Job job) {
        try {
            return jobReader.describeJob(job).timeliness();
        } catch (RuntimeException e) {
            LOG.error("Cannot describe job {}", job.spec().name(), e);
            return null;
        }
    }

    /** The detail lists the first causes in their order. Causes that are equal up to their first comma or colon count as one.
     * Every delay ends with a catch-up, so that is omitted. */
    private static Incident addCause(Incident incident, String cause) {
        if (incident.detail().contains(cause.split("[,:]", 2)[0])
                || cause.startsWith(TimelinessReader.CATCHING_UP)
                || incident.detail().split(CAUSE_SEPARATOR, -1).length >= MAX_CAUSE_COUNT) {
            return incident;
        }
        return incident.withDetail(
                TimelinessReader.isUnexplained(incident.detail())
                        ? cause
                        : incident.detail() + CAUSE_SEPARATOR + cause);
    }
}
