package dev.gangway.verifier.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.verifier.format.KeyHash;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.lateness.LateCause;
import dev.gangway.verifier.lateness.LateRecordClassifier;
import dev.gangway.verifier.lateness.Outage;
import dev.gangway.verifier.lateness.Send;
import dev.gangway.verifier.lateness.SendRecord;
import dev.gangway.verifier.recount.LateRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * The late and expired records by cause.
 *
 * @param examples the first unexplained records
 */
record LatenessReport(Map<LateCause, Long> counts, List<String> examples) {
    private static final int MAX_EXAMPLES = 3;

    private record Location(int partition, long offset) {}

    /** {@code listener} gets each late record that is in {@code sendRecord}, with its cause. */
    static LatenessReport attributeRecords(
            Job job,
            List<LateRecord> lateRecords,
            SendRecord sendRecord,
            List<Outage> outages,
            BiConsumer<Send, LateCause> listener) {
        Map<LateCause, Long> counts = LateCause.countCauses(List.of());
        Map<Location, Send> sendsByLocation = new HashMap<>();
        Map<Long, Send> originalsById = new HashMap<>();
        KeyHash eventId = new KeyHash();
        boolean hasBinaryIds = job.hasBinaryIds();
        for (Send send : sendRecord.sends()) {
            sendsByLocation.put(new Location(send.partition(), send.offset()), send);
            if (!send.isCopy()) {
                eventId.setFromKeyText(send.eventId().getBytes(UTF_8), hasBinaryIds);
                originalsById.put(eventId.getHigh(), send);
            }
        }
        List<Send> lateSends = new ArrayList<>();
        List<String> examples = new ArrayList<>();
        for (LateRecord record : lateRecords) {
            Send send = sendsByLocation.get(new Location(record.partition(), record.offset()));
            if (send != null && send.isCopy() && record.isExpired()) {
                continue;
            }
            // A copy, from the application or from a retry without idempotence, is canonical because the original is
            // later.
            if ((send == null || send.isCopy()) && record.eventId().isPresent()) {
                send = originalsById.getOrDefault(record.eventId().getHigh(), send);
            }
            if (send != null) {
                lateSends.add(send);
            } else {
                counts.merge(LateCause.UNEXPLAINED, 1L, Long::sum);
                addExample(
                        examples,
                        "partition=" + record.partition() + " offset=" + record.offset() + " is in no send record");
            }
        }
        List<LateCause> causes = new LateRecordClassifier(
                        sendRecord,
                        outages,
                        job.source().maxOutOfOrdernessMs(),
                        job.source().failoverTimeoutMs())
                .classifySends(lateSends);
        for (int index = 0; index < causes.size(); index++) {
            counts.merge(causes.get(index), 1L, Long::sum);
            listener.accept(lateSends.get(index), causes.get(index));
            if (causes.get(index) == LateCause.UNEXPLAINED) {
                addExample(examples, lateSends.get(index).describeDelays());
            }
        }
        return new LatenessReport(counts, examples);
    }

    private static void addExample(List<String> examples, String example) {
        if (examples.size() < MAX_EXAMPLES) {
            examples.add(example);
        }
    }

    long countRecords(LateCause cause) {
        return counts.getOrDefault(cause, 0L);
    }

    String formatText() {
        return counts.entrySet().stream()
                        .map(entry -> String.format(
                                "%s %,d", entry.getKey().name().toLowerCase(Locale.ROOT), entry.getValue()))
                        .collect(Collectors.joining(", ", "late records: ", System.lineSeparator()))
                + examples.stream()
                        .map(example -> String.format("    %s%n", example))
                        .collect(Collectors.joining());
    }
}
