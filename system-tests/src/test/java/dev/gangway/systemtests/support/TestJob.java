package dev.gangway.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.gangway.verifier.job.Corrections;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobReader;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.Recount;
import dev.gangway.verifier.recount.RecountResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A variant of {@code examples/card-velocity.yaml} whose topic names begin with the job's name. */
public final class TestJob {
    public static final String INPUT = "authorizations";
    public static final String UNIQUE = "unique-authorizations";
    public static final String CARD_COUNTS = "card-counts";
    public static final String MERCHANT_COUNTS = "merchant-counts";
    public static final String EXCEPTIONS = "authorization-exceptions";

    private static final YAMLMapper YAML = new YAMLMapper();
    private static final long LARGEST_SLIDE_MS = 100;

    private final TestCluster cluster;
    private String name;
    private final ObjectNode definition;
    private final String topicPrefix;
    private String topicSuffix = "";

    TestJob(TestCluster cluster, String name) throws IOException {
        this.cluster = cluster;
        this.name = name;
        topicPrefix = name + "-";
        Path examples = Command.HOME_DIRECTORY.resolve("examples");
        String text = Files.readString(examples.resolve("card-velocity.yaml"));
        definition = (ObjectNode) YAML.readTree(text.replaceAll("(topic|output): ", "$0" + name + "-"));
        definition.put("name", name).put("parallelism", 2);
        definition
                .withObject("/source")
                .put("schema", examples.resolve("authorization.avsc").toString());
    }

    public String getName() {
        return name;
    }

    public String getTopic(String exampleTopic) {
        return topicPrefix + exampleTopic + (exampleTopic.equals(INPUT) ? "" : topicSuffix);
    }

    /** Makes commands and reads refer to the job's first successor and its topics. */
    public void switchToSuccessor() {
        topicSuffix = ".successor-1";
        name += topicSuffix;
        definition.put("name", name);
        definition
                .findParents("output")
                .forEach(stage ->
                        ((ObjectNode) stage).put("output", stage.get("output").asText() + topicSuffix));
    }

    /** Sets the field at the JSON pointer {@code path} of the job file to the YAML text {@code value}. */
    public TestJob setField(String path, Object value) throws IOException {
        JsonPointer pointer = JsonPointer.compile(path);
        definition
                .withObject(pointer.head())
                .set(pointer.last().getMatchingProperty(), YAML.readTree(value.toString()));
        return this;
    }

    public TestJob removeDeduplication() {
        definition.remove("deduplicate");
        return this;
    }

    public ArrayNode getWindows() {
        return definition.withArray("/windows");
    }

    public Path writeFile() throws IOException {
        Path file = cluster.getDirectory().resolve(name + ".yaml");
        YAML.writeValue(file.toFile(), definition);
        return file;
    }

    public TestJob submitJob() throws IOException {
        cluster.runSuccessfully("job submit", writeFile());
        return this;
    }

    public void suspendJob() throws IOException {
        cluster.runSuccessfully("job suspend", name);
    }

    public void resumeJob() throws IOException {
        cluster.runSuccessfully("job resume", name);
    }

    public JsonNode getStatus() throws IOException {
        return cluster.queryJson("job status", name);
    }

    public JsonNode waitForState(String state, int runningTaskCount) {
        return Waiting.waitUntil(
                this::getStatus,
                status -> status.path("state").asText().equals(state)
                        && status.path("running_tasks").asInt() == runningTaskCount);
    }

    /** Returns the status once every row of the events up to {@code eventTimeMs} is visible. */
    public JsonNode waitForCommit(long eventTimeMs) throws InterruptedException {
        Waiting.sleepUntil(eventTimeMs + 2 * LARGEST_SLIDE_MS);
        return Waiting.waitUntil(
                this::getStatus,
                status -> status.path("committed_watermark").asLong() > eventTimeMs + LARGEST_SLIDE_MS);
    }

    public JsonNode waitForCommit() throws InterruptedException {
        return waitForCommit(System.currentTimeMillis());
    }

    public EventProducer createProducer() {
        return new EventProducer(cluster.getClients(), getTopic(INPUT));
    }

    public void sendEvents(Event... events) throws InterruptedException {
        try (EventProducer producer = createProducer()) {
            Stream.of(events).forEach(producer::sendEvent);
        }
    }

    public List<LogRecord> readTopic(String exampleTopic) {
        return cluster.getClients().readTopics(List.of(getTopic(exampleTopic)));
    }

    public List<CountRow> readCountRows(String exampleTopic) {
        return readTopic(exampleTopic).stream().map(CountRow::decodeAvro).toList();
    }

    public List<JsonNode> readJsonRows(String exampleTopic) throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        List<JsonNode> rows = new ArrayList<>();
        for (LogRecord record : readTopic(exampleTopic)) {
            rows.add(mapper.readTree(record.value()));
        }
        return rows;
    }

    /** Waits for the output of all input so far, and requires it to equal the verifier's recount. */
    public RecountResult verifyOutput() throws IOException, InterruptedException {
        waitForCommit();
        return verifyCommittedOutput();
    }

    public RecountResult verifyCommittedOutput() throws IOException {
        JsonNode status = getStatus();
        Job job = JobReader.addCorrections(JobReader.readJob(writeFile(), null), status);
        if (job.corrections() != null) {
            job = job.replaceCorrections(new Corrections(
                    job.corrections().outputTopic(),
                    job.corrections().maxLateness(),
                    status.path("committed_watermark").asLong()));
        }
        List<String> topics = new ArrayList<>(List.of(getTopic(INPUT), job.exceptionsTopic()));
        topics.addAll(job.listResultTopics());
        RecountResult result = Recount.checkRecords(job, cluster.getClients().readTopics(topics));
        assertThat(result.describeMismatches()).isEmpty();
        assertThat(result.canonicalCount()).isPositive();
        return result;
    }
}
