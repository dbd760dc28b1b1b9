package dev.gangway.coordinator.status;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.Incident.Kind;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.ShardInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the metadata, and logs, when delays, log outages and losses of log nodes begin and end. A new leader continues the open
 * incidents of its predecessor.
 */
public final class IncidentRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(IncidentRecorder.class);

    private static final long CHECK_INTERVAL_MS = 250;
    /** Of an outage or a delay. A planned change of a shard's leader is shorter. */
    private static final long MIN_DURATION_MS = 1_000;
    /** A condition that returns sooner continues its incident. */
    private static final long MIN_GAP_MS = 1_000;

    /** Bounds the commands and log lines of an incident whose cause alternates. */
    private static final long MIN_CAUSE_INTERVAL_MS = 1_000;

    private record Delay(long startMs, long lastSeenMs) {}

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final JobStatusReader jobReader;
    private final LogOutages outages;
    /** For each open incident whose condition is absent, the wall clock time since which it is. */
    private Map<Incident, Long> absenceStartsMs = new HashMap<>();

    /** By shard id, so that the first elections of successive new shards do not add up to an outage. */
    private Map<Integer, Long> outageStartsMs = Map.of();

    private final Map<String, Delay> delaysByJobName = new HashMap<>();
    private long nextCauseUpdateMs;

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
        Collection<JobStatus> jobs = jobReader.sampleJobs();
        if (membership.getRollbackDetector().findRollback() != null || store.isBacklogged()) {
            return;
        }
        long nowMs = clock.getWallClockMs();
        List<Incident> conditions = listConditions(jobs, nowMs);
        boolean updatesCauses = clock.getTimeMs() >= nextCauseUpdateMs;
        List<Incident> updates = new ArrayList<>();
        List<Incident> absent =
                new ArrayList<>(store.getProposed().getIncidents().incidents());
        absent.removeIf(incident -> incident.endMs() != null);
        for (Incident condition : conditions) {
            Incident open = store.getProposed().getIncidents().findOpenIncident(condition.kind(), condition.subject());
            absent.remove(open);
            if (open == null) {
                updates.add(condition);
            } else if (updatesCauses) {
                String detail = IncidentCauses.addCause(open.detail(), condition.detail());
                if (!detail.equals(open.detail())) {
                    updates.add(open.withDetail(detail));
                    nextCauseUpdateMs = clock.getTimeMs() + MIN_CAUSE_INTERVAL_MS;
                }
            }
        }
        Map<Incident, Long> startsMs = new HashMap<>();
        for (Incident incident : isAwaitingLogNodes() ? List.<Incident>of() : absent) {
            long startMs = absenceStartsMs.getOrDefault(incident, nowMs);
            startsMs.put(incident, startMs);
            if (Math.abs(nowMs - startMs) >= MIN_GAP_MS) {
                updates.add(incident.withEnd(startMs).withDetail(IncidentCauses.removeCatchUp(incident.detail())));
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
    private List<Incident> listConditions(Collection<JobStatus> jobs, long nowMs) {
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
                && (nowMs - outageStartMs >= MIN_DURATION_MS
                        || store.getProposed().getIncidents().findOpenIncident(Kind.LOG_OUTAGE, "") != null)) {
            conditions.add(new Incident(Kind.LOG_OUTAGE, "", outageStartMs, null, outage));
        }
        conditions.addAll(listDelays(jobs, nowMs));
        return conditions;
    }

    /** Those that have lasted for {@link #MIN_DURATION_MS}, so that brief ones displace no other from the history. */
    private List<Incident> listDelays(Collection<JobStatus> jobs, long nowMs) {
        List<Incident> conditions = new ArrayList<>();
        delaysByJobName.values().removeIf(delay -> Math.abs(nowMs - delay.lastSeenMs()) >= MIN_GAP_MS);
        for (JobStatus job : jobs) {
            Long delayedForMs = job.timeliness().delayedForMs();
            if (delayedForMs == null) {
                continue;
            }
            Delay known = delaysByJobName.get(job.name());
            long startMs = known == null ? nowMs - delayedForMs : known.startMs();
            delaysByJobName.put(job.name(), new Delay(startMs, nowMs));
            if (nowMs - startMs >= MIN_DURATION_MS
                    || store.getProposed().getIncidents().findOpenIncident(Kind.DELAYED_RESULTS, job.name()) != null) {
                conditions.add(new Incident(
                        Kind.DELAYED_RESULTS,
                        job.name(),
                        startMs,
                        null,
                        job.timeliness().cause()));
            }
        }
        return conditions;
    }
}
