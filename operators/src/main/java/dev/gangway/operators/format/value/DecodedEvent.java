package dev.gangway.operators.format.value;

import dev.gangway.protocol.job.JobSpec;
import java.util.stream.Stream;

/** The fields of one input record that a job uses. Mutable and reused: a receiver copies what it keeps. */
public final class DecodedEvent {
    private final Key id = new Key();
    private final Key[] idParts;
    private final Key[] windowKeys;
    private final Key[] ruleKeys;
    private final FieldValue[] values;
    private long eventTimeMs;
    private long watermark;
    private long appendTimeMs;
    private byte[] valueArray = new byte[0];
    private int valueOffset;
    private int valueLength;
    private int idPosition;

    public DecodedEvent(JobSpec job) {
        RuleFields ruleFields = RuleFields.collectFields(job);
        int idFieldCount = job.listIdFields().size();
        idParts =
                idFieldCount > 1 ? Stream.generate(Key::new).limit(idFieldCount).toArray(Key[]::new) : new Key[] {id};
        windowKeys = job.windows().stream().map(window -> new Key()).toArray(Key[]::new);
        ruleKeys = ruleFields.keyPaths().stream().map(path -> new Key()).toArray(Key[]::new);
        values = ruleFields.valuePaths().stream().map(path -> new FieldValue()).toArray(FieldValue[]::new);
    }

    /** The deduplication key; undefined in a job without deduplication. */
    public Key getId() {
        return id;
    }

    /** One for each field of the deduplication key. A single one is the id itself. */
    public Key[] getIdParts() {
        return idParts;
    }

    /** The key of a stage without rules. {@code windowIndex} is the index in {@code JobSpec.windows()}, not a stage id. The key may be {@link Key#isMissing() missing}. */
    public Key getWindowKey(int windowIndex) {
        return windowKeys[windowIndex];
    }

    /** {@code index} is that in {@link RuleFields#keyPaths}. The key may be missing. */
    public Key getRuleKey(int index) {
        return ruleKeys[index];
    }

    /** In the order of {@link RuleFields#valuePaths}. */
    public FieldValue[] getValues() {
        return values;
    }

    public long getEventTimeMs() {
        return eventTimeMs;
    }

    public void setEventTimeMs(long eventTimeMs) {
        this.eventTimeMs = eventTimeMs;
    }

    /** The watermark of the record's partition at the record. */
    public long getWatermark() {
        return watermark;
    }

    public void setWatermark(long watermark) {
        this.watermark = watermark;
    }

    public long getAppendTimeMs() {
        return appendTimeMs;
    }

    public void setAppendTimeMs(long appendTimeMs) {
        this.appendTimeMs = appendTimeMs;
    }

    /** Where a decoder has last read an id of 16 bytes. It is only a hint, since that may have been another array or value. */
    public int getIdPosition() {
        return idPosition;
    }

    public void setIdPosition(int position) {
        idPosition = position;
    }

    public byte[] getValueArray() {
        return valueArray;
    }

    public int getValueOffset() {
        return valueOffset;
    }

    public int getValueLength() {
        return valueLength;
    }

    /** Refers to the record's value without copying it. */
    public void setValue(byte[] array, int offset, int length) {
        // Avoids the write barrier, as in ByteReader.wrap.
        if (valueArray != array) {
            valueArray = array;
        }
        valueOffset = offset;
        valueLength = length;
    }
}
