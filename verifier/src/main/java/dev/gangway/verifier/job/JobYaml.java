package dev.gangway.verifier.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Loads a job file with its aliases and merge keys. A field that the recount would not understand is refused. */
final class JobYaml {
    private static final String OUTPUT = " output output_retention output_retention_bytes";

    /** The field names of each mapping, by its path. */
    private static final Map<String, String> FIELDS_BY_PATH = Map.of(
            "",
            "name parallelism min_parallelism max_parallelism replicas source deduplicate windows exceptions"
                    + " corrections",
            ".corrections",
            "max_lateness" + OUTPUT,
            ".source",
            "topic format schema schema_registry event_time max_out_of_orderness max_clock_skew"
                    + " producer_timeout retry_timeout reconnect_timeout failover_timeout mode start_from",
            ".deduplicate",
            "key retention" + OUTPUT,
            ".exceptions",
            OUTPUT.strip(),
            ".windows[]",
            "key sizes slide emit where aggregates having include" + OUTPUT,
            ".windows[].aggregates[]",
            "name function field scale where exclude_current");

    private static final Set<String> LIST_PATHS = Set.of(".windows", ".windows[].sizes", ".windows[].aggregates");
    private static final Set<String> OPTIONAL_LIST_PATHS =
            Set.of(".deduplicate.key", ".windows[].key", ".windows[].include");

    private JobYaml() {}

    /** Every scalar is a text node. */
    static JsonNode readTree(Path file) throws IOException {
        LoaderOptions options = new LoaderOptions();
        options.setMergeOnCompose(true);
        try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
            return convertNode(new Yaml(options).compose(reader), "");
        } catch (YAMLException error) {
            throw new IllegalArgumentException(file + " is invalid YAML: " + error.getMessage(), error);
        }
    }

    private static JsonNode convertNode(@Nullable Node node, String path) {
        String fields = FIELDS_BY_PATH.get(path);
        if (fields != null && node instanceof MappingNode mapping) {
            ObjectNode object = JsonNodeFactory.instance.objectNode();
            for (NodeTuple entry : mapping.getValue()) {
                String name = entry.getKeyNode() instanceof ScalarNode key ? key.getValue() : "?";
                if (!List.of(fields.split(" ")).contains(name) || object.has(name)) {
                    throw new IllegalArgumentException(
                            "the job file has the unknown or repeated field " + path + "." + name);
                }
                object.set(name, convertNode(entry.getValueNode(), path + "." + name));
            }
            return object;
        } else if (node instanceof SequenceNode sequence
                && (LIST_PATHS.contains(path) || OPTIONAL_LIST_PATHS.contains(path))) {
            ArrayNode array = JsonNodeFactory.instance.arrayNode();
            sequence.getValue().forEach(element -> array.add(convertNode(element, path + "[]")));
            return array;
        } else if (node instanceof ScalarNode scalar
                && !scalar.getTag().equals(Tag.NULL)
                && fields == null
                && !LIST_PATHS.contains(path)) {
            return JsonNodeFactory.instance.textNode(scalar.getValue());
        }
        throw new IllegalArgumentException("the job file has a value of the wrong type at '" + path + "'");
    }
}
