package dev.gangway.operators.format.value;

import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import java.util.stream.Stream;

/**
 * The input fields that a job's {@link WindowRules} read. A field's index here is its index in {@link DecodedEvent}.
 *
 * @param keyPaths the keys of the stages with rules, and the fields of distinct counts
 */
public record RuleFields(List<String> keyPaths, List<String> valuePaths) {
    public static RuleFields collectFields(JobSpec job) {
        List<JobSpec.Window> windows =
                job.windows().stream().filter(JobSpec.Window::hasRules).toList();
        return new RuleFields(
                windows.stream()
                        .flatMap(window -> Stream.concat(
                                window.streamPlainKeyFields(), window.rules().streamDistinctFields()))
                        .distinct()
                        .toList(),
                windows.stream()
                        .flatMap(window -> window.rules().streamValueFields())
                        .distinct()
                        .toList());
    }
}
