package dev.gangway.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A directory that a release wrote has only some types of changes, and some of their fields. This covers all. */
final class MetadataUpgradeTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "3, 2", "4, 3", "5, 3", "6, 8"})
    void upgradeGivesEveryStoredRecordTheCurrentFields(int formatVersion, int metadataVersion) throws Exception {
        JsonNode stored = new ObjectMapper()
                .readTree(getClass()
                        .getResource("/stored-fields-v" + formatVersion + ".json")
                        .openStream());
        JsonNode current = StoredFields.describeRecords();
        List<String> differences = new ArrayList<>();

        for (Map.Entry<String, JsonNode> record : stored.properties()) {
            Class<?> type = Class.forName(record.getKey());
            if (type == MetadataExcerpt.class) {
                MetadataExcerpt.addMissingFields((ObjectNode) record.getValue());
            } else {
                MetadataUpgrade.addMissingFields((ObjectNode) record.getValue(), metadataVersion, type);
            }
            compareFields(type.getSimpleName(), record.getValue(), current.path(record.getKey()), differences);
        }

        assertThat(stored.get(Command.class.getName()).get("changes").size()).isGreaterThan(10);
        assertThat(differences).isEmpty();
    }

    private static void compareFields(String path, JsonNode stored, JsonNode current, List<String> differences) {
        if (stored.isNull() || current.isNull()) {
            return;
        }
        if (stored.getNodeType() != current.getNodeType()) {
            differences.add(path + " is " + stored.getNodeType() + " instead of " + current.getNodeType());
        } else if (path.equals("Command/changes")) {
            ObjectNode changesByType = new ObjectMapper().createObjectNode();
            current.forEach(change -> changesByType.setAll((ObjectNode) change));
            stored.forEach(change -> {
                String type = change.fieldNames().next();
                compareFields(type, change.get(type), changesByType.path(type), differences);
            });
        } else if (stored.isArray()) {
            stored.forEach(element -> compareFields(path, element, current.get(0), differences));
        } else if (stored.isObject()) {
            ((ObjectNode) stored.deepCopy())
                    .setAll((ObjectNode) current)
                    .fieldNames()
                    .forEachRemaining(name -> {
                        if (stored.has(name) || !name.equals(StoredFields.MAP_KEY)) {
                            compareFields(path + "/" + name, stored.path(name), current.path(name), differences);
                        }
                    });
        } else if (stored.isTextual() && !splitConstants(current).containsAll(splitConstants(stored))) {
            differences.add(path + " has values=" + stored + " instead of " + current);
        }
    }

    private static List<String> splitConstants(JsonNode description) {
        return List.of(description.asText().split(",", -1));
    }
}
