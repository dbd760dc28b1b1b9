package dev.gangway.coordinator.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.Watermarks;

/** Converts the jobs and commits of a stored record of version 1 or 2. */
final class JobUpgrade {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private JobUpgrade() {}

    static void convertJobs(ObjectNode record) {
        JsonNode noCounts = MAPPER.valueToTree(RecordCounts.ZERO);
        for (JsonNode definition : record.findParents("changelogShardIds")) {
            ((ObjectNode) definition)
                    .put("startMs", Watermarks.MIN)
                    .put("parentId", 0)
                    .put("rebuilt", false)
                    .putArray("removedStages");
            ((ObjectNode) definition.get("spec")).put("replicas", 1);
            definition.get("stages").forEach(stage -> ((ObjectNode) stage).put("filling", false));
        }
        for (JsonNode job : record.path("jobs")) {
            ((ObjectNode) job).set("firstCopyId", job.get("id"));
            ((ObjectNode) job).set("fence", MAPPER.valueToTree(Fence.NONE));
            ((ObjectNode) job.get("attempt")).<ObjectNode>without("baseEpoch").set("baseCounts", noCounts);
            ((ObjectNode) job.get("progress"))
                    .put("inputDeletedThroughMs", Watermarks.MIN)
                    .set("counts", noCounts);
        }
        for (JsonNode restart : record.findParents("stallMs")) {
            String cause = restart.get("cause").asText();
            ((ObjectNode) restart).put("planned", cause.startsWith("planned move") || cause.equals("updated"));
        }
        for (JsonNode commit : record.findValues("CommitEpoch")) {
            ((ObjectNode) commit).put("inputDeletedThroughMs", Watermarks.MIN).set("counts", noCounts);
        }
    }
}
