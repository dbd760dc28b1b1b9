package dev.gangway.simulation.check;

import static dev.gangway.simulation.Invariants.require;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulation.client.History;
import dev.gangway.verifier.lateness.LateCause;
import dev.gangway.verifier.lateness.LateRecordClassifier;
import dev.gangway.verifier.lateness.Outage;
import dev.gangway.verifier.lateness.Send;
import dev.gangway.verifier.lateness.SendRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that every late record of a fleet producer is one of the four exceptions of the guarantees. */
public final class LatenessCheck {
    private record Location(int partition, long offset) {}

    private LatenessCheck() {}

    /** Returns the causes of the late records of a live job. */
    public static List<LateCause> checkLateRecords(JobSpec job, History history, List<Outage> outages) {
        Set<Location> lateLocations = history.listRecords(job.exceptionsTopic()).stream()
                .map(RowTimes::parseException)
                .filter(row ->
                        Set.of("late", "expired").contains(row.path("reason").asText()))
                .map(row -> new Location(
                        row.path("partition").asInt(), row.path("offset").asLong()))
                .collect(Collectors.toSet());
        SendRecord sendRecord = history.getFleetSends();
        List<Send> lateSends = sendRecord.sends().stream()
                .filter(send -> lateLocations.contains(new Location(send.partition(), send.offset())))
                .toList();
        List<LateCause> causes = new ArrayList<>(new LateRecordClassifier(
                        sendRecord,
                        outages,
                        job.source().maxOutOfOrdernessMs(),
                        job.source().failoverTimeoutMs())
                .classifySends(lateSends));
        // An outage in the list would excuse every producer, also those that sent nothing to the silent host.
        for (int index = 0; index < causes.size(); index++) {
            if (history.hasWaitedForSilentHost(
                    lateSends.get(index), job.source().failoverTimeoutMs())) {
                causes.set(index, LateCause.SILENT_NODE);
            }
        }
        int index = causes.indexOf(LateCause.UNEXPLAINED);
        require(
                index < 0,
                "job=%s has late records that no exception allows: %s; the first is %s",
                job.name(),
                LateCause.countCauses(causes),
                index < 0 ? "" : lateSends.get(index).describeDelays());
        return causes;
    }
}
