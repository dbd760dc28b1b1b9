package dev.gangway.coordinator.http;

import dev.gangway.protocol.admin.JobStatus;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The files and the data of the read-only web page. Thread ownership: the HTTP thread. */
final class Dashboard {
    private static final Map<String, String> CONTENT_TYPE_BY_FILE = Map.of(
            "index.html", "text/html; charset=utf-8",
            "dashboard.css", "text/css",
            "dashboard.js", "text/javascript",
            "elements.js", "text/javascript",
            "chart.js", "text/javascript",
            "coordinators.js", "text/javascript",
            "history.js", "text/javascript",
            "capacity.js", "text/javascript",
            "nodes.js", "text/javascript",
            "stages.js", "text/javascript");

    /**
     * Everything that the page shows.
     *
     * @param coordinatorUrls the page of each coordinator by node id
     * @param selectedJob the name of the job to which {@code samples} belong
     */
    record Model(
            long timeMs,
            ClusterViewReader.View view,
            Map<String, String> coordinatorUrls,
            @Nullable String selectedJob,
            List<JobHistory.Sample> samples) {}

    private final ClusterViewReader viewReader;
    private final Map<String, String> coordinatorUrls = new TreeMap<>();
    private final Map<String, JobHistory> histories = new HashMap<>();
    private final String securityPolicy;

    Dashboard(AdminHttpConfig config, ClusterViewReader viewReader) {
        this.viewReader = viewReader;
        config.httpAddresses()
                .forEach((nodeId, address) -> coordinatorUrls.put(nodeId, config.getScheme() + "://" + address + "/"));
        // The page probes the other coordinators. A source expression cannot name an IPv6 address, so only ports are
        // listed.
        securityPolicy = config.httpAddresses().values().stream()
                .map(address -> " " + config.getScheme() + "://*:" + address.port())
                .distinct()
                .collect(Collectors.joining("", Responses.SECURITY_POLICY + "; connect-src 'self'", ""));
    }

    /** An empty response, from which the page of another coordinator learns that the browser reaches this one. */
    static FullHttpResponse answerProbe() {
        FullHttpResponse response = Responses.createResponse(HttpResponseStatus.OK, "text/plain", new byte[0]);
        response.headers().set(Responses.RESOURCE_POLICY_HEADER, "cross-origin");
        return response;
    }

    FullHttpResponse loadAsset(String path) {
        String fileName = path.equals("/") ? "index.html" : path.replaceFirst("/", "");
        String contentType = CONTENT_TYPE_BY_FILE.get(fileName);
        if (contentType == null) {
            throw new HttpException(HttpResponseStatus.NOT_FOUND, "no such page");
        }
        try (InputStream content = Objects.requireNonNull(Dashboard.class.getResourceAsStream(fileName))) {
            FullHttpResponse response =
                    Responses.createResponse(HttpResponseStatus.OK, contentType, content.readAllBytes());
            response.headers().set(HttpHeaderNames.CONTENT_SECURITY_POLICY, securityPolicy);
            return response;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void recordSamples() {
        var unused = viewReader.readView().thenAccept(view -> {
            if (view.coordinator().leader()) {
                histories
                        .keySet()
                        .retainAll(view.jobs().stream().map(JobStatus::name).toList());
            }
            for (JobStatus job : view.jobs()) {
                histories
                        .computeIfAbsent(job.name(), name -> new JobHistory())
                        .recordSample(job, System.currentTimeMillis());
            }
        });
    }

    /** Selects the job {@code jobName}, if it exists. An empty name selects the first job that has not ended, or else the newest. */
    CompletableFuture<Model> readModel(String jobName) {
        return viewReader.readView().thenApply(view -> {
            String selectedJob = view.jobs().stream()
                    .filter(job -> jobName.isEmpty() || job.name().equals(jobName))
                    .min(Comparator.comparing((JobStatus job) -> job.state().hasEnded())
                            .thenComparing(job -> job.state().hasEnded() ? -job.submittedAtMs() : 0))
                    .map(JobStatus::name)
                    .orElse(null);
            JobHistory history = histories.get(selectedJob);
            return new Model(
                    System.currentTimeMillis(),
                    view,
                    coordinatorUrls,
                    selectedJob,
                    history == null ? List.of() : history.getSamples());
        });
    }
}
