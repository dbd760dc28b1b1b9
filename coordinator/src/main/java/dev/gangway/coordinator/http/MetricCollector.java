package dev.gangway.coordinator.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers the data points of one scrape for the Prometheus client. Every name gets the prefix {@code gangway_}. */
final class MetricCollector {
    private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
    private final Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();

    /** An unknown {@code value} has no data point. */
    void addGauge(String name, String help, Labels labels, @Nullable Number value) {
        if (value == null) {
            return;
        }
        gauges.computeIfAbsent(
                        name,
                        key -> GaugeSnapshot.builder().name("gangway_" + name).help(help))
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value.doubleValue())
                        .build());
    }

    /** Converts {@code valueMs} to seconds. */
    void addDuration(String name, String help, Labels labels, @Nullable Number valueMs) {
        addGauge(name, help, labels, valueMs == null ? null : valueMs.doubleValue() / 1e3);
    }

    void addFlag(String name, String help, Labels labels, boolean value) {
        addGauge(name, help, labels, value ? 1 : 0);
    }

    /** The client appends {@code _total} to {@code name}. */
    void addCounter(String name, String help, Labels labels, double value) {
        counters.computeIfAbsent(
                        name,
                        key -> CounterSnapshot.builder().name("gangway_" + name).help(help))
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value)
                        .build());
    }

    FullHttpResponse createResponse() {
        List<MetricSnapshot> snapshots = new ArrayList<>();
        gauges.values().forEach(gauge -> snapshots.add(gauge.build()));
        counters.values().forEach(counter -> snapshots.add(counter.build()));
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(snapshots));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Responses.createResponse(
                HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }
}
