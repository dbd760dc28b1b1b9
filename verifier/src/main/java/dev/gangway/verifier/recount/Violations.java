package dev.gangway.verifier.recount;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts violations by topic and kind, and keeps the first examples. Examples never contain a key or a payload. */
final class Violations {
    private static final int MAX_EXAMPLES = 3;

    private static final class Group {
        final List<String> examples = new ArrayList<>();
        long count;
    }

    private final Map<String, Map<Violation, Group>> groupsByTopic = new TreeMap<>();
    private long totalCount;

    synchronized void addViolation(Violation kind, String topic, Supplier<String> example) {
        Group group = groupsByTopic
                .computeIfAbsent(topic, unused -> new TreeMap<>())
                .computeIfAbsent(kind, unused -> new Group());
        if (group.count++ < MAX_EXAMPLES) {
            group.examples.add(example.get());
        }
        totalCount += kind == Violation.AMBIGUOUS_COPY ? 0 : 1;
    }

    synchronized long getTotalCount() {
        return totalCount;
    }

    synchronized List<RecountResult.Mismatch> listMismatches() {
        List<RecountResult.Mismatch> mismatches = new ArrayList<>();
        groupsByTopic.forEach((topic, groups) -> groups.forEach((kind, group) ->
                mismatches.add(new RecountResult.Mismatch(kind, topic, group.count, List.copyOf(group.examples)))));
        if (mismatches.stream().noneMatch(mismatch -> mismatch.kind().dependsOnCanonicalCopy())) {
            mismatches.removeIf(mismatch -> mismatch.kind() == Violation.AMBIGUOUS_COPY);
        }
        return mismatches;
    }
}
