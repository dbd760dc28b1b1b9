package dev.gangway.verifier.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.gangway.verifier.VerifierMain;
import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.lateness.SendRecord;
import dev.gangway.verifier.load.EventGenerator.Event;
import dev.gangway.verifier.recount.LogDigest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class LoadTest {
    private static LoadOptions parseOptions(String arguments) {
        LoadOptions options = new LoadOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments.split(" "));
        return options;
    }

    @Test
    void standardLoadHasSpecifiedShares() {
        EventGenerator generator = new EventGenerator(parseOptions("--rate 2000 --duration 100s"), 1, 0);
        Map<Long, Event> originals = new HashMap<>();
        int hotMerchantCount = 0;
        int firstPercentCardCount = 0;
        for (long sequence = 0; sequence < generator.countEvents(); sequence++) {
            Event event = generator.createEvent(sequence);
            Event original = originals.putIfAbsent(event.idHigh(), event);
            assertThat(original).isIn(null, event);
            assertThat(generator.computeSendTimeMs(sequence) - event.eventTimeMs())
                    .isBetween(0L, original == null ? 20L : 30_020L);
            hotMerchantCount += event.merchantId() == 0 ? 1 : 0;
            firstPercentCardCount += event.cardId() <= 400_000 ? 1 : 0;
        }

        assertThat(originals.size() / 200_000.0).isCloseTo(0.99, within(0.001));
        assertThat(hotMerchantCount / 200_000.0).isCloseTo(0.2, within(0.005));
        assertThat(firstPercentCardCount / 200_000.0).isCloseTo(Math.pow(0.01, 0.4), within(0.005));
    }

    @Test
    void burstMultipliesRateForItsDuration() {
        Schedule schedule =
                Schedule.fromOptions(parseOptions("--rate 1000 --burst-factor 3 --burst-start 2s --burst-duration 1s"));

        assertThat(schedule.countEventsBefore(5000)).isEqualTo(7000);
        assertThat(LongStream.of(1999, 2003, 4999, 5000, 6999).map(schedule::computeSendTimeMs))
                .containsExactly(1999L, 2001L, 2999L, 3000L, 4999L);
    }

    @Test
    void encodesExampleSchemaAndJsonAlike() throws IOException {
        Event event = new Event(1, 2, 3, 4, 5, 6);
        Schema schema = new Schema.Parser().parse(Files.readString(Path.of("../examples/authorization.avsc")));
        RecordDecoder avro = Decoders.createEventDecoder(schema, List.of("card_id"), "event_time");
        RecordDecoder json = Decoders.createEventDecoder(null, List.of("card_id"), "event_time");

        assertThat(avro.decodeValue(new EventEncoder(parseOptions("--format avro")).encodeEvent(event)))
                .isTrue();
        assertThat(json.decodeValue(new EventEncoder(parseOptions("--format json")).encodeEvent(event)))
                .isTrue();
        assertThat(avro.getKey("card_id").isSameKey(json.getKey("card_id"))).isTrue();
        assertThat(List.of(avro.getNumber(0), json.getNumber(0))).containsOnly(6L);
    }

    @Test
    void reportsEveryAcknowledgedRecord(@TempDir Path directory) throws IOException {
        Path reportFile = directory.resolve("load.json");
        try (DiscardingBroker broker = new DiscardingBroker("authorizations")) {
            int exitCode = VerifierMain.createCommandLine()
                    .setOut(new PrintWriter(new StringWriter()))
                    .execute(
                            "load",
                            "--bootstrap-servers=" + broker.getAddress(),
                            "--rate=10000",
                            "--duration=300ms",
                            "--warm-up=0s",
                            "--request-timeout=30s",
                            "--compression=lz4",
                            "--report=" + reportFile);
            assertThat(exitCode).isZero();
        }

        LoadReport report = LoadReport.readFile(reportFile);
        assertThat(report.acknowledgedCount()).isEqualTo(3000);
        assertThat(report.acknowledgedBlocks()).hasSize(150);
        assertThat(report.acknowledgedBlocks().stream()
                        .mapToLong(LogDigest.Block::recordCount)
                        .sum())
                .isEqualTo(3000);
    }

    @Test
    void fleetHasSpecifiedRatesAndIdleAndRestartingProducers() {
        ProducerGroup fleet = new ProducerGroup(parseOptions("--fleet --duration 100s"), 200, 1, false);
        List<List<ProducerGroup.Period>> plans =
                IntStream.range(0, 200).mapToObj(fleet::planPeriods).toList();

        assertThat(plans.stream().flatMap(List::stream).map(ProducerGroup.Period::eventsPerSecond))
                .allMatch(rate -> rate >= 5 && rate <= 500);
        assertThat(plans)
                .filteredOn(periods -> periods.get(0).durationMs() == 1000)
                .hasSize(20);
        assertThat(plans)
                .filteredOn(periods -> periods.size() > 1 && periods.get(0).closesClient())
                .hasSize(20);
    }

    @Test
    void fleetScalesToTotalRate() {
        ProducerGroup fleet = new ProducerGroup(parseOptions("--fleet --rate 1000"), 200, 1, true);

        assertThat(IntStream.range(0, 200)
                        .mapToObj(producer -> fleet.planPeriods(producer).get(0))
                        .filter(period -> period.durationMs() > 1000)
                        .mapToDouble(ProducerGroup.Period::eventsPerSecond)
                        .sum())
                .isCloseTo(1000, within(0.01));
    }

    @Test
    void fleetListsRecordsThatItHandedOverLate(@TempDir Path directory) throws IOException {
        Path reportFile = directory.resolve("load.json");
        try (DiscardingBroker broker = new DiscardingBroker("authorizations")) {
            int exitCode = VerifierMain.createCommandLine()
                    .setOut(new PrintWriter(new StringWriter()))
                    .execute(
                            "load",
                            "--bootstrap-servers=" + broker.getAddress(),
                            "--fleet",
                            "--keyed",
                            "--producers=3",
                            "--duration=300ms",
                            "--warm-up=0s",
                            "--disorder=1s",
                            "--seed=1",
                            "--report=" + reportFile);
            assertThat(exitCode).isZero();
        }

        SendRecord sendRecord = SendRecord.readFiles(List.of(SendRecord.resolveFile(reportFile)));
        assertThat(sendRecord.producerCount()).isEqualTo(3);
        assertThat(LoadReport.readFile(reportFile).handedOverLateCount())
                .isPositive()
                .isLessThanOrEqualTo(sendRecord.sends().stream()
                        .filter(send -> send.readyTimeMs() - send.eventTimeMs() > 50)
                        .count());
    }

    @Test
    void refusesShareAboveOne() {
        StringWriter errors = new StringWriter();

        int exitCode = VerifierMain.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute("load", "--bootstrap-servers=127.0.0.1:26999", "--hot-card-share=20");

        assertThat(exitCode).isEqualTo(2);
        assertThat(errors.toString()).contains("--hot-card-share=20");
    }
}
