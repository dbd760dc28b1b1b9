package dev.gangway.benchmarks;

import java.util.List;
import org.openjdk.jmh.infra.BenchmarkParams;
import org.openjdk.jmh.infra.IterationParams;
import org.openjdk.jmh.profile.InternalProfiler;
import org.openjdk.jmh.results.AggregationPolicy;
import org.openjdk.jmh.results.IterationResult;
import org.openjdk.jmh.results.ScalarResult;

/** Reports the sections of {@link CpuTimer} as secondary results. The primary, wall-clock score includes the generator. */
public final class CpuProfiler implements InternalProfiler {
    @Override
    public String getDescription() {
        return "Thread CPU time per event";
    }

    @Override
    public void beforeIteration(BenchmarkParams benchmark, IterationParams iteration) {
        CpuTimer.takeNsPerEvent();
    }

    @Override
    public List<ScalarResult> afterIteration(
            BenchmarkParams benchmark, IterationParams iteration, IterationResult result) {
        return CpuTimer.takeNsPerEvent().entrySet().stream()
                .map(section -> new ScalarResult(
                        "cpu." + section.getKey(), section.getValue(), "ns/event", AggregationPolicy.AVG))
                .toList();
    }
}
