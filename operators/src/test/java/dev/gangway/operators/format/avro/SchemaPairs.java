package dev.gangway.operators.format.avro;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.avro.Schema;

/** Generates a writer's schema together with a reader's that has evolved from it, compatibly or not. */
final class SchemaPairs {
    private static final int MAX_DEPTH = 3;
    private static final List<Schema.Type> PRIMITIVES = List.of(
            Schema.Type.INT,
            Schema.Type.LONG,
            Schema.Type.FLOAT,
            Schema.Type.DOUBLE,
            Schema.Type.STRING,
            Schema.Type.BOOLEAN);

    record Pair(Schema writer, Schema reader) {}

    private final Random random;
    private int nameCount;

    SchemaPairs(long seed) {
        random = new Random(seed);
    }

    /** Sometimes the reader's record has another name, and the writer's as an alias. */
    Pair createRecords(int depth) {
        List<Schema.Field> writerFields = new ArrayList<>();
        List<Schema.Field> readerFields = new ArrayList<>();
        for (int index = random.nextInt(4); index >= 0; index--) {
            Pair types = createTypes(depth + 1);
            String name = createName();
            writerFields.add(new Schema.Field(name, types.writer));
            if (isRare()) {
                Schema.Field renamed = new Schema.Field(createName(), types.reader);
                renamed.addAlias(name);
                readerFields.add(renamed);
            } else if (!isRare()) {
                readerFields.add(new Schema.Field(name, types.reader));
            }
            if (isRare()) {
                readerFields.add(
                        new Schema.Field(createName(), Schema.create(Schema.Type.LONG), null, isRare() ? null : 7L));
            }
        }
        Collections.shuffle(readerFields, random);
        String name = createName();
        boolean renamed = isRare();
        Schema reader = Schema.createRecord(renamed ? createName() : name, null, "test", false, readerFields);
        if (renamed) {
            reader.addAlias(name);
        }
        return new Pair(Schema.createRecord(name, null, "test", false, writerFields), reader);
    }

    private Pair createTypes(int depth) {
        return depth < MAX_DEPTH && random.nextInt(3) == 0 ? createUnions(depth) : createBranches(depth);
    }

    private Pair createBranches(int depth) {
        return switch (random.nextInt(depth < MAX_DEPTH ? 9 : 5)) {
            case 0 -> createEnums();
            case 1 -> {
                String name = createName();
                yield new Pair(
                        Schema.createFixed(name, null, "test", 3),
                        Schema.createFixed(name, null, "test", isRare() ? 4 : 3));
            }
            case 2, 3, 4 -> {
                int index = random.nextInt(PRIMITIVES.size());
                int readerIndex = isRare() ? random.nextInt(PRIMITIVES.size()) : index;
                yield new Pair(Schema.create(PRIMITIVES.get(index)), Schema.create(PRIMITIVES.get(readerIndex)));
            }
            case 5 -> {
                Pair elements = createTypes(depth + 1);
                yield new Pair(Schema.createArray(elements.writer), Schema.createArray(elements.reader));
            }
            case 6 -> {
                Pair values = createTypes(depth + 1);
                yield new Pair(Schema.createMap(values.writer), Schema.createMap(values.reader));
            }
            default -> createRecords(depth);
        };
    }

    private Pair createEnums() {
        List<String> symbols = new ArrayList<>(List.of("A", "B", "C", "D"));
        Collections.shuffle(symbols, random);
        String name = createName();
        return new Pair(
                Schema.createEnum(name, null, "test", List.of("A", "B", "C")),
                Schema.createEnum(
                        name,
                        null,
                        "test",
                        symbols.subList(0, isRare() ? 3 : 4),
                        random.nextBoolean() ? symbols.get(0) : null));
    }

    /** Each union keeps the reader's type of every named branch, where Avro's library would otherwise ignore the name. */
    private Pair createUnions(int depth) {
        List<Schema> writerBranches = new ArrayList<>(List.of(Schema.create(Schema.Type.NULL)));
        List<Schema> readerBranches = new ArrayList<>(isRare() ? List.of() : writerBranches);
        for (int index = random.nextInt(3); index >= 0; index--) {
            Pair branches = createBranches(depth + 1);
            if (lacksType(writerBranches, branches.writer) && lacksType(readerBranches, branches.reader)) {
                writerBranches.add(branches.writer);
                readerBranches.add(branches.reader);
            }
        }
        Schema lastWriter = writerBranches.get(writerBranches.size() - 1);
        Collections.shuffle(writerBranches, random);
        Collections.shuffle(readerBranches, random);
        return new Pair(
                isRare() ? lastWriter : Schema.createUnion(writerBranches),
                readerBranches.size() == 1 ? readerBranches.get(0) : Schema.createUnion(readerBranches));
    }

    private static boolean lacksType(List<Schema> branches, Schema type) {
        return branches.stream().noneMatch(branch -> branch.getFullName().equals(type.getFullName()));
    }

    private boolean isRare() {
        return random.nextInt(6) == 0;
    }

    private String createName() {
        return "n" + nameCount++;
    }
}
