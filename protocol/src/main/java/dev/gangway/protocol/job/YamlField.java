package dev.gangway.protocol.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** A typed view of one YAML node. A node of the wrong type throws {@link InvalidJobException} with the node's path. */
final class YamlField {
    private final String path;
    private final Node node;
    private final Map<String, Integer> linesByPath;

    /** The fields of a mapping. */
    record Section(YamlField parent, Map<String, YamlField> fields) {
        Optional<YamlField> findField(String name) {
            return Optional.ofNullable(fields.get(name));
        }

        YamlField requireField(String name) {
            return findField(name).orElseThrow(() -> parent.createFailure("missing field '" + name + "'"));
        }

        long readDurationMs(String name, long defaultMs) {
            return findField(name).map(YamlField::readDurationMs).orElse(defaultMs);
        }

        <E extends Enum<E>> E readEnum(String name, E defaultValue) {
            return findField(name)
                    .map(field -> field.readEnum(defaultValue.getDeclaringClass()))
                    .orElse(defaultValue);
        }
    }

    /** {@code linesByPath} receives the line of every field that is read, from 1. */
    YamlField(Node root, Map<String, Integer> linesByPath) {
        this("", root, root, linesByPath);
    }

    private YamlField(String path, Node label, Node node, Map<String, Integer> linesByPath) {
        this.path = path;
        this.node = node;
        this.linesByPath = linesByPath;
        linesByPath.put(path, label.getStartMark().getLine() + 1);
    }

    Section readSection(String... validNames) {
        if (!(node instanceof MappingNode mapping)) {
            throw createTypeFailure("a mapping with the fields " + String.join(", ", validNames));
        }
        Map<String, YamlField> fields = new LinkedHashMap<>();
        for (NodeTuple entry : mapping.getValue()) {
            String name = entry.getKeyNode() instanceof ScalarNode scalar ? scalar.getValue() : "?";
            String childPath = path.isEmpty() ? name : path + "." + name;
            YamlField field = new YamlField(childPath, entry.getKeyNode(), entry.getValueNode(), linesByPath);
            if (!List.of(validNames).contains(name)) {
                throw field.createFailure("unknown field; "
                        + (name.contains(")")
                                ? "an expression with a comma needs quotes inside {...}"
                                : NameSuggestions.suggestName(name, List.of(validNames))));
            }
            if (fields.put(name, field) != null) {
                throw field.createFailure("duplicate field");
            }
        }
        return new Section(this, fields);
    }

    List<YamlField> readList() {
        if (!(node instanceof SequenceNode sequence)) {
            throw createTypeFailure("a list");
        }
        List<YamlField> elements = new ArrayList<>();
        for (Node element : sequence.getValue()) {
            elements.add(new YamlField(path + "[" + elements.size() + "]", element, element, linesByPath));
        }
        return elements;
    }

    String readText() {
        return readScalar("a string");
    }

    /** One string, or a list of at least one. */
    List<String> readTexts() {
        if (!(node instanceof SequenceNode sequence)) {
            return List.of(readScalar("a string or a list"));
        } else if (sequence.getValue().isEmpty()) {
            throw createFailure("expected at least one entry");
        }
        return readList().stream().map(YamlField::readText).toList();
    }

    int readInteger() {
        String expected = "a whole number below 1000000";
        String text = readScalar(expected);
        if (!text.matches("-?[0-9]{1,6}")) {
            throw createTypeFailure(expected);
        }
        return Integer.parseInt(text);
    }

    long readDurationMs() {
        String expected = "a duration: a whole number with the unit ms, s, m, h or d, such as 50ms";
        return Durations.parseMillis(readScalar(expected)).orElseThrow(() -> createTypeFailure(expected));
    }

    long readBytes() {
        String expected = "a positive size, such as 512MiB or 20GiB";
        String text = readScalar(expected);
        try {
            return ByteSize.parseSize(text).bytes();
        } catch (IllegalArgumentException e) {
            throw createTypeFailure(expected);
        }
    }

    <E extends Enum<E>> E readEnum(Class<E> type) {
        List<String> names = Arrays.stream(type.getEnumConstants())
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .toList();
        String text = readText();
        int index = names.indexOf(text.toLowerCase(Locale.ROOT));
        if (index < 0) {
            throw createFailure("unknown value '" + text + "'; " + NameSuggestions.suggestName(text, names));
        }
        return type.getEnumConstants()[index];
    }

    private String readScalar(String expected) {
        if (node instanceof ScalarNode scalar && !Tag.NULL.equals(node.getTag())) {
            if (!UTF_8.newEncoder().canEncode(scalar.getValue())) {
                throw createFailure("an escape sequence gives an unpaired UTF-16 surrogate");
            }
            return scalar.getValue();
        }
        throw createTypeFailure(expected);
    }

    InvalidJobException createTypeFailure(String expected) {
        String found = node instanceof MappingNode ? "a mapping" : "a list";
        if (node instanceof ScalarNode scalar) {
            found = Tag.NULL.equals(node.getTag()) ? "no value" : "'" + scalar.getValue() + "'";
        }
        return createFailure("expected " + expected + "; found " + found);
    }

    InvalidJobException createFailure(String problem) {
        return new InvalidJobException(path, problem);
    }
}
