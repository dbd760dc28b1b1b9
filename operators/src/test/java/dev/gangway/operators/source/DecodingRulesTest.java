package dev.gangway.operators.source;

import static dev.gangway.operators.source.InputBatches.createBatch;
import static dev.gangway.operators.source.InputBatches.encodeEvent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.source.CollectingSink.Result;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.registry.WriterSchema;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Input before a job's {@link DecodingRules#currentFromMs} keeps its classes, and later input has the current ones. */
class DecodingRulesTest {
    private static final long UPGRADE_MS = 1_800_000_000_000L;
    private static final DecodingRules UPGRADED =
            new DecodingRules(UPGRADE_MS, Watermarks.MIN, Watermarks.MIN, 0, null);
    private static final String FIELDS = "{'name':'id','type':'long'},{'name':'card','aliases':['pan'],'type':'long'}";

    private final CollectingSink sink = new CollectingSink();

    private static String createSchema(String name, String fields) {
        return ("{'type':'record','name':'" + name + "','fields':[" + fields + "]}").replace('\'', '"');
    }

    /** Reads {@code value} once before the upgrade, and once after it. */
    private List<String> classifyValue(JobSpec job, List<WriterSchema> schemas, byte[] value) {
        SourceOperator source = new SourceOperator(job, sink);
        if (!schemas.isEmpty()) {
            source.addWriterSchemas(schemas);
        }
        PartitionReader reader = source.startReader(0, 0, Long.MAX_VALUE);
        reader.readBatches(createBatch(0, UPGRADE_MS - 1, List.of(value)), List.of(), UPGRADE_MS - 1);
        reader.readBatches(createBatch(1, UPGRADE_MS, List.of(value)), List.of(), UPGRADE_MS);
        return sink.getClasses();
    }

    private List<String> classifyDatum(String writerSchema, long rejectedThroughMs, long... fields) {
        JobSpec job = SourceJobs.createAppendTimeJob(createSchema("Sale", FIELDS))
                .replaceDecoding(Decoding.CURRENT.replaceRules(UPGRADED))
                .replaceRegistry(new SchemaRegistry("http://registry"));
        ByteWriter datum = new ByteWriter(32);
        LongStream.of(fields).forEach(datum::writeZigzag);
        return classifyValue(
                job,
                List.of(new WriterSchema(1, Long.MIN_VALUE, rejectedThroughMs, writerSchema)),
                SchemaPrefix.addPrefix(1, datum.toByteArray()));
    }

    @Test
    void recordOfAnotherNameIsMalformedFromTheUpgradeOn() {
        String union = "[" + createSchema("Sale", FIELDS) + "," + createSchema("Refund", FIELDS) + "]";

        assertThat(classifyDatum(union, Long.MIN_VALUE, 1, 42, 7)).containsExactly("on_time", "malformed");
    }

    @Test
    void schemaThatHaltedAWorkerResolvesAtAnyTime() {
        String writer =
                createSchema("Sale", FIELDS.replace("'aliases':['pan'],", "") + ",{'name':'pan','type':'long'}");

        assertThat(classifyDatum(writer, Long.MIN_VALUE, 42, 7, 7)).containsExactly("on_time", "on_time");
    }

    @Test
    void rejectedSchemaResolvesFromTheUpgradeOn() {
        assertThat(classifyDatum(createSchema("Sale", FIELDS), UPGRADE_MS - 1, 42, 7))
                .containsExactly("malformed", "on_time");
    }

    /** In release 0.2.0, a record without the key of any stage was malformed, and the metadata does not name them all. */
    @Test
    void addedStageOfALegacyJobClassifiesStoredInputAsANewJobDoes() {
        JobSpec job = SourceJobs.createAppendTimeJob(null)
                .replaceDecoding(Decoding.CURRENT.replaceRules(
                        new DecodingRules(UPGRADE_MS, UPGRADE_MS, Watermarks.MIN, 0, null)));
        ByteWriter state = new ByteWriter(16);
        state.writeByte(3); // version
        state.writeZigzag(Long.MAX_VALUE); // end offset
        SourceOperator source = new SourceOperator(job, sink);

        for (PartitionReader reader : List.of(
                source.restartReader(new SourceCheckpoint(0, 0, state.toByteArray()), 0),
                new SourceOperator(SourceJobs.createAppendTimeJob(null), sink).startReader(0, 0, Long.MAX_VALUE))) {
            sink.results.clear();
            readValues(reader, 0, UPGRADE_MS - 20_000, "{'id':1,'card':1}", "{'id':2,'shop':1}", "{'id':''}");

            assertThat(sink.getClasses()).containsExactly("on_time", "on_time", "malformed");
        }
    }

    private static void readValues(PartitionReader reader, long offset, long appendTimeMs, String... texts) {
        List<byte[]> values = Stream.of(texts)
                .map(text -> text.replace('\'', '"').getBytes(UTF_8))
                .toList();
        reader.readBatches(createBatch(offset, appendTimeMs, values), List.of(), appendTimeMs);
    }

    @Test
    void uuidIsNormalizedBeforeAndAfterTheUpgrade() {
        String schema = createSchema(
                "Sale", "{'name':'id','type':{'type':'string','logicalType':'uuid'}},{'name':'card','type':'long'}");
        String uuid = "6F1C2A9E-3B7D-4E15-9A42-0C8D5E7F1B01";
        classifyValue(
                SourceJobs.createAppendTimeJob(schema).replaceDecoding(Decoding.CURRENT.replaceRules(UPGRADED)),
                List.of(),
                ((char) (2 * uuid.length()) + uuid + (char) 14).getBytes(UTF_8));

        assertThat(sink.results).extracting(Result::id).hasSize(2).containsOnly("6f1c2a9e-3b7d-4e15-9a42-0c8d5e7f1b01");
    }

    /** The truncated bytes are also a complete datum of the schema without {@code note}, which must be accepted. */
    @Test
    void rawDatumThatIsTruncatedBeforeAnOptionalFieldIsValid() throws Exception {
        String schema = createSchema("Sale", FIELDS + ",{'name':'note','type':['null','string']}");
        List<String> classes = classifyValue(SourceJobs.createAppendTimeJob(schema), List.of(), new byte[] {2, 14});

        assertThat(classes).containsOnly("on_time");
        KnownIssue.expectFailure(
                "K21", "classes", () -> assertThat(classes).as("classes").containsOnly("malformed"));
    }

    @Test
    void idThatIsAWindowKeyIsInNoExceptionFromTheUpgradeOn() {
        JobSpec counting = SourceJobs.createAppendTimeJob(null);
        JobSpec job = counting.replaceStages("job", new JobSpec.Deduplicate("card", 1_000, null), counting.windows())
                .replaceDecoding(Decoding.CURRENT.replaceRules(UPGRADED));

        assertThat(classifyValue(job, List.of(), "{\"card\":7}x".getBytes(UTF_8)))
                .containsOnly("malformed");
        assertThat(sink.results).extracting(Result::id).containsExactly("7", null);
    }

    /** Each batch has events 5 ms and 0 ms before its timestamp, and the clock is at that timestamp before it. */
    private PartitionReader readRows(DecodingRules rules, long... timestampsMs) {
        JobSpec job = SourceJobs.createJsonJob()
                .replaceDecoding(Decoding.CURRENT.replaceReadsOutput(true).replaceRules(rules));
        PartitionReader reader = new SourceOperator(job, sink).startReader(0, 0, Long.MAX_VALUE);
        for (long timestampMs : timestampsMs) {
            ByteBuf batch = Unpooled.buffer();
            RecordBatchWriter writer = new RecordBatchWriter();
            writer.start((partition, bytes, start, length) -> batch.writeBytes(bytes, start, length), 0, timestampMs);
            for (byte[] value : List.of(encodeEvent(1, timestampMs - 5), encodeEvent(2, timestampMs))) {
                writer.appendRow(null, value, 0, value.length);
            }
            writer.finishBatch();
            batch.setLong(RecordBatches.BASE_OFFSET_OFFSET, reader.getNextOffset());
            reader.readBatches(Unpooled.EMPTY_BUFFER, List.of(), timestampMs);
            reader.readBatches(batch, List.of(), timestampMs);
        }
        return reader;
    }

    @Test
    void timestampOfALegacyBatchHoldsOnlyAfterIt() {
        DecodingRules rules = new DecodingRules(Watermarks.MIN, Watermarks.MIN, UPGRADE_MS, 0, null);
        readRows(rules, UPGRADE_MS - 20, UPGRADE_MS - 18, UPGRADE_MS + 10);

        assertThat(sink.getClasses()).containsExactly("on_time", "on_time", "late", "on_time", "late", "on_time");
    }

    @Test
    void watermarkOfCountRowsIsDelayedFromTheUpgradeOn() {
        DecodingRules rules = new DecodingRules(UPGRADE_MS, Watermarks.MIN, Watermarks.MIN, 5, null);
        PartitionReader reader = readRows(rules, UPGRADE_MS - 20, UPGRADE_MS + 10);

        assertThat(sink.getClasses()).containsExactly("late", "on_time", "on_time", "on_time");
        reader.readBatches(Unpooled.EMPTY_BUFFER, List.of(), Watermarks.MAX);
        assertThat(reader.getWatermark()).isEqualTo(Watermarks.MAX);
    }

    /** Confluent's serializers can put a GUID in the header {@code __value_schema_id}. The value then has no prefix. */
    @Test
    void recordWithASchemaGuidInAHeaderIsMalformed() throws Exception {
        JobSpec job = SourceJobs.createAppendTimeJob(createSchema("Sale", FIELDS))
                .replaceRegistry(new SchemaRegistry("http://registry"));
        byte[] guid = new byte[17];
        guid[0] = 1;
        SimpleRecord record = new SimpleRecord(
                0, null, new byte[] {2, 14}, new Header[] {new RecordHeader("__value_schema_id", guid)});
        ByteBuf batch = Unpooled.copiedBuffer(
                MemoryRecords.withRecords(Compression.NONE, record).buffer());
        new SourceOperator(job, sink)
                .startReader(0, 0, Long.MAX_VALUE)
                .readBatches(InputBatches.stampBatch(batch, 0, UPGRADE_MS), List.of(), UPGRADE_MS);

        assertThat(sink.getClasses()).containsExactly("malformed");
        KnownIssue.expectFailure(
                "K21",
                "classes",
                () -> assertThat(sink.getClasses()).as("classes").doesNotContain("malformed"));
    }
}
