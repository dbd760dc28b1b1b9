package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.jspecify.annotations.Nullable;

/** Extracts named key fields, number fields (times and counts) and {@link Scalars} from record values. Dots in a name
 * separate nested fields. One instance per thread. */
public abstract sealed class RecordDecoder permits AvroDecoder, JsonDecoder {
    static final int MAX_KEY_BYTES = 256;
    static final int MAX_VALUE_BYTES = 1 << 20;

    final List<String> keyFields;
    final List<String> numberFields;
    final List<String> valueFields;
    final KeyHash[] keys;
    final @Nullable Object[] values;
    private final long[] numbers;
    private final boolean[] hasNumber;
    private boolean isWellFormed;
    private @Nullable SchemaResolver resolver;

    RecordDecoder(List<String> keyFields, List<String> numberFields, List<String> valueFields) {
        this.valueFields = valueFields.stream().distinct().toList();
        values = new Object[this.valueFields.size()];
        this.keyFields = keyFields.stream().distinct().toList();
        this.numberFields = numberFields;
        keys = this.keyFields.stream().map(field -> new KeyHash()).toArray(KeyHash[]::new);
        numbers = new long[numberFields.size()];
        hasNumber = new boolean[numberFields.size()];
    }

    /** Makes an Avro decoder read values that begin with a schema id, unless {@code registry} is null. */
    public final RecordDecoder attachRegistry(@Nullable RegistrySchemas registry, List<String> requiredFields) {
        if (registry != null && this instanceof AvroDecoder avro) {
            resolver = new SchemaResolver(registry, avro.recordSchema, requiredFields);
        }
        return this;
    }

    /** Returns whether {@code value} is well-formed and has every field. */
    public final boolean decodeValue(byte @Nullable [] value) {
        for (KeyHash key : keys) {
            key.clear();
        }
        Arrays.fill(hasNumber, false);
        Arrays.fill(values, null);
        try {
            isWellFormed = value != null
                    && value.length <= MAX_VALUE_BYTES
                    && readFields(resolver == null ? value : resolver.resolveValue(value));
        } catch (IOException | AvroRuntimeException | IndexOutOfBoundsException | UnsupportedOperationException e) {
            isWellFormed = false;
        }
        boolean isComplete = hasAllNumbers();
        for (KeyHash key : keys) {
            isComplete &= key.isPresent();
        }
        return isComplete;
    }

    /** Whether the last value was well-formed and had every number field, even if a key was missing. */
    public final boolean hasAllNumbers() {
        boolean isComplete = isWellFormed;
        for (boolean isPresent : hasNumber) {
            isComplete &= isPresent;
        }
        return isComplete;
    }

    /** Returns the last value's time, or {@code recordTimestampMs} if this decoder reads no time field. */
    public final long getTimeMs(long recordTimestampMs) {
        return numbers.length == 0 ? recordTimestampMs : numbers[Decoders.TIME_INDEX];
    }

    /** Whether the last value had valid syntax, even if a field was missing. */
    public final boolean isWellFormed() {
        return isWellFormed;
    }

    /** Whether the last value is an Avro datum that continues after the top-level {@code field}, and all later fields are optional. */
    public boolean hasOptionalFieldsAfter(String field) {
        return false;
    }

    /** Returns the hash that every {@link #decodeValue} call overwrites. */
    public final KeyHash getKey(String field) {
        return keys[keyFields.indexOf(field)];
    }

    /** Returns null if the field is null or absent, or is none of the value fields. */
    public final @Nullable Object getValue(String field) {
        int index = valueFields.indexOf(field);
        return index < 0 ? null : values[index];
    }

    /** The names of all fields that this decoder extracts. */
    final List<String> listFields() {
        return Stream.of(keyFields, numberFields, valueFields)
                .flatMap(List::stream)
                .toList();
    }

    /** Makes {@code field} absent. */
    final void clearField(String field) {
        if (keyFields.contains(field)) {
            getKey(field).clear();
        }
        if (numberFields.contains(field)) {
            hasNumber[numberFields.indexOf(field)] = false;
        }
        if (valueFields.contains(field)) {
            values[valueFields.indexOf(field)] = null;
        }
    }

    public final long getNumber(int numberIndex) {
        return numbers[numberIndex];
    }

    /** Returns false, or throws, unless {@code value} is exactly one record. */
    abstract boolean readFields(byte[] value) throws IOException;

    final void setNumber(int numberIndex, long number) {
        numbers[numberIndex] = number;
        hasNumber[numberIndex] = true;
    }

    final void setNumberFromText(int numberIndex, String text) {
        try {
            setNumber(numberIndex, Timestamps.parseMs(text));
        } catch (NumberFormatException | DateTimeException | ArithmeticException e) {
            hasNumber[numberIndex] = false;
        }
    }

    static void validateUtf8(byte[] bytes, int length) throws CharacterCodingException {
        int combinedBits = 0;
        for (int index = 0; index < length; index++) {
            combinedBits |= bytes[index];
        }
        if (combinedBits < 0) {
            UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, length));
        }
    }
}
