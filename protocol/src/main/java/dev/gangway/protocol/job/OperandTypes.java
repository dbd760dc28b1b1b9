package dev.gangway.protocol.job;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What a job declares about the fields of an expression, beyond what each value shows.
 *
 * @param uuidNames the Avro {@code uuid} strings, and their previous values
 * @param uuidPartNames the previous values of a {@code SUBSTRING} of one
 * @param textResultNames the previous values that are keys as text
 * @param unitlessNames the input fields that are neither the event time nor an Avro time
 */
public record OperandTypes(
        Set<String> uuidNames, Set<String> uuidPartNames, Set<String> textResultNames, Set<String> unitlessNames) {
    /** Gives the rules of the input before {@link DecodingRules#version8FromMs}. */
    public static final OperandTypes NONE = new OperandTypes(Set.of(), Set.of(), Set.of(), Set.of());

    /** The types of the input fields at {@code paths}. */
    public static OperandTypes describeFields(JobSpec job, List<String> paths) {
        String schemaText = job.source().schema();
        return describeFields(job, schemaText == null ? null : AvroSchemas.parseSchema(schemaText), paths);
    }

    static OperandTypes describeFields(JobSpec job, @Nullable Schema input, List<String> paths) {
        return new OperandTypes(
                paths.stream()
                        .filter(path -> hasType(input, path, AvroSchemas::isUuidText))
                        .collect(Collectors.toSet()),
                Set.of(),
                Set.of(),
                paths.stream()
                        .filter(path -> !path.equals(job.source().eventTimeField())
                                && !hasType(input, path, type -> AvroUnits.findTimeResolution(type) != null))
                        .collect(Collectors.toSet()));
    }

    /** These types, in which the results {@code names} of an aggregate have no unit of time if its {@code value} has none in {@code input}. */
    public OperandTypes addResults(List<String> names, Expression value, OperandTypes input) {
        return input.lacksTimeUnit(value)
                ? new OperandTypes(
                        uuidNames,
                        uuidPartNames,
                        textResultNames,
                        Stream.concat(unitlessNames.stream(), names.stream()).collect(Collectors.toSet()))
                : this;
    }

    private static boolean hasType(@Nullable Schema input, String path, Predicate<Schema> test) {
        Schema type = input == null ? null : AvroSchemas.findFieldType(input, path);
        return type != null && test.test(type);
    }

    /** Whether {@code value} is a {@code uuid}, or a {@code SUBSTRING} of one. */
    public boolean readsUuid(Expression value) {
        return readsText(value, uuidNames) || readsUuidPart(value);
    }

    /** Whether {@code value} is a {@code SUBSTRING} of a {@code uuid}, or the previous value of one. */
    public boolean readsUuidPart(Expression value) {
        return (value.yieldsText() && readsText(value, uuidNames)) || readsText(value, uuidPartNames);
    }

    /** Whether {@code value} is a previous value as text, or a {@code SUBSTRING} of one. */
    public boolean readsTextResult(Expression value) {
        return readsText(value, textResultNames);
    }

    private static boolean readsText(Expression value, Set<String> names) {
        return value.kind() == Expression.Kind.SUBSTRING
                ? readsText(value.operands().get(0), names)
                : value.kind() == Expression.Kind.FIELD && names.contains(value.text());
    }

    /** Whether {@code value} reads fields, of which none has a known unit of time. */
    public boolean lacksTimeUnit(Expression value) {
        List<String> names = Expression.streamFields(value).toList();
        return !names.isEmpty() && unitlessNames.containsAll(names);
    }
}
