package dev.gangway.operators.pipeline;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.util.List;
import java.util.stream.IntStream;

/** JSON jobs for tests. */
public final class Jobs {
    static final long NO_DEDUPLICATION = -1;

    private Jobs() {}

    public static JobSpec createJob(int keyGroupCount, long retentionMs, JobSpec.Window... windows) {
        JobSpec.Source source = new SourceBuilder("input", JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setMaxOutOfOrdernessMs(50)
                .setFailoverTimeoutMs(45_000)
                .setStartFromMs(0)
                .buildSource();
        JobSpec.Deduplicate deduplicate =
                retentionMs == NO_DEDUPLICATION ? null : new JobSpec.Deduplicate("id", retentionMs, "unique");
        return new JobSpec("test", 1, 1, keyGroupCount, source, deduplicate, List.of(windows), "exceptions");
    }

    public static JobSpec.Window createWindow(int stageId, JobSpec.Emit emit, long slideMs, Long... sizesMs) {
        List<String> countFields = IntStream.range(0, sizesMs.length)
                .mapToObj(index -> "count_" + index)
                .toList();
        return new JobSpec.Window(stageId, "key", List.of(sizesMs), countFields, slideMs, emit, "counts" + stageId);
    }
}
