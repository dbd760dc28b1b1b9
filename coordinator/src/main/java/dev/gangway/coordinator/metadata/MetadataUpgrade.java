package dev.gangway.coordinator.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;

/** Adds to a stored command or snapshot the fields that its version did not have. */
final class MetadataUpgrade {
    private static final JsonNode FORMER_RULES = new ObjectMapper().valueToTree(DecodingRules.FORMER);

    private MetadataUpgrade() {}

    static void addMissingFields(ObjectNode record, int version, Class<?> type) {
        if (version < 2 && type == Snapshot.class) {
            record.putArray("exclusions");
        }
        if (version < 3 && type == Snapshot.class) {
            record.putNull("lossRecords");
            record.putObject("incidents").putNull("leaderId").putArray("incidents");
            ObjectNode stored = record.putObject("requests");
            stored.putArray("submissions");
            ArrayNode requests = stored.putArray("requests");
            for (JsonNode id : record.remove("requestIds")) {
                requests.addObject().put("id", id.asText()).putNull("digest").putNull("refusal");
            }
        }
        if (version < 4 && type == Snapshot.class) {
            record.putArray("commandFragments");
        }
        if (version < 9 && type == Snapshot.class) {
            record.put("servesLookups", false);
        }
        if (version < 9 && type != Command.class) {
            record.put("clusterVersion", VersionRange.FIRST_VERSION);
        }
        if (version < 5 && type == JobBackup.class) {
            record.putObject("offsetFloors");
        }
        if (version < 7 && type == JobBackup.class) {
            record.putNull("nodes").putArray("terms");
            record.putArray("shardPositions");
        }
        if (version < 7) {
            record.findParents("skippedIdCount").forEach(change -> ((ObjectNode) change).putArray("acceptedTerms"));
        }
        if (version < 9) {
            convertHistory(record);
        }
        if (version < 3) {
            for (JsonNode source : record.findParents("failoverTimeoutMs")) {
                ((ObjectNode) source)
                        .put("retryTimeoutMs", JobSpec.Source.DEFAULT_RETRY_TIMEOUT_MS)
                        .put("reconnectTimeoutMs", JobSpec.Source.DEFAULT_RECONNECT_TIMEOUT_MS)
                        .putObject("decoding")
                        .put("legacyRules", true)
                        .putNull("registry")
                        .put("readsOutput", false)
                        .<ObjectNode>set("updates", new ObjectMapper().valueToTree(UpdateHistory.EMPTY))
                        .putArray("formerSchemas");
            }
            JobUpgrade.convertJobs(record);
            record.findParents("protocolName").forEach(MetadataUpgrade::convertMembership);
            record.findParents("countFields").forEach(window -> ((ObjectNode) window).putNull("rules"));
            record.findParents("retentionBytes")
                    .forEach(topic -> ((ObjectNode) topic).put("partitionRetentionBytes", TopicInfo.UNLIMITED));
            record.findParents("exceptionsTopic").forEach(spec -> ((ObjectNode) spec).putArray("outputRetentions"));
            for (JsonNode shard : record.findParents("foundingIncarnations")) {
                ((ObjectNode) shard).put("replicaSetVersion", 0).putArray("learners");
                ((ObjectNode) shard).set("targetReplicas", shard.get("replicas"));
            }
            for (JsonNode parent : record.findParents("info")) {
                if (parent.get("info").has("brokerId")) {
                    ((ObjectNode) parent).putNull("zone");
                } else if (parent.has("jobId")) {
                    ((ObjectNode) parent).put("schemaDeclared", false);
                    if (parent.get("schema") instanceof ObjectNode schema) {
                        schema.putNull("registryUrl");
                    }
                }
            }
        }
        if (version < 4) {
            record.findParents("lastStageId")
                    .forEach(job -> ((ObjectNode) job).put("readBack", JobDefinition.ReadBack.UNCHECKED.name()));
            record.findParents("legacyRules").forEach(MetadataUpgrade::convertDecoding);
            record.findParents("missingThroughMs")
                    .forEach(schema -> ((ObjectNode) schema).put("rejectedThroughMs", Long.MIN_VALUE));
        }
        if (version < 9) {
            record.findParents("missingThroughMs")
                    .forEach(schema -> ((ObjectNode) schema).put("missingFromMs", Long.MIN_VALUE));
            record.findParents("digest").forEach(request -> ((ObjectNode) request).putNull("subject"));
            record.findParents("emittedThrough").forEach(position -> ((ObjectNode) position).put("corrections", false));
        }
        if (version < 5) {
            record.findParents("lossAcceptedEpoch").forEach(position -> ((ObjectNode) position).put("offsetFloor", 0));
        }
        if (version < 9) {
            record.findParents("exceptionsTopic")
                    .forEach(spec -> ((ObjectNode) spec).putNull("corrections").putArray("formerWindows"));
            record.findParents("stopState")
                    .forEach(pending -> ((ObjectNode) pending).put("minEndWatermark", Watermarks.MIN));
            record.findParents("partitionRetentionBytes").forEach(topic -> ((ObjectNode) topic).putArray("rowTopics"));
            record.findParents("filling")
                    .forEach(
                            stage -> ((ObjectNode) stage).set("bootstrapping", ((ObjectNode) stage).remove("filling")));
            record.findParents("historyMs")
                    .forEach(stage -> ((ObjectNode) stage).set("correctionsStart", stage.get("historyStart")));
            LossUpgrade.convertLosses(record);
            record.findParents("parallelism").stream()
                    .filter(group -> group.has("members"))
                    .forEach(group -> ((ObjectNode) group).putArray("starvedWorkerIds"));
        }
        if (version < 9) {
            record.findParents("legacyStages").forEach(rules -> ((ObjectNode) rules).remove("legacyStages"));
            for (JsonNode stage : record.findValues("deduplicate")) {
                if (stage instanceof ObjectNode deduplicate) {
                    deduplicate.putArray("extraKeyFields");
                }
            }
            for (JsonNode rules : record.findParents("includedFields")) {
                ((ObjectNode) rules).putArray("computedKeys");
                rules.path("aggregates")
                        .forEach(aggregate ->
                                ((ObjectNode) aggregate).putNull("expression").put("excludesCurrent", false));
            }
        }
        if (version < 9) {
            for (JsonNode commit : record.findParents("inputDeletedThroughMs")) {
                if (commit.has("commitTimeMs")) {
                    ((ObjectNode) commit).putObject("hasValueByField");
                } else {
                    ((ObjectNode) commit).putNull("absentFields");
                }
            }
        }
    }

    /** An approval accepted whole terms, and nothing recorded when a shard had last served. */
    private static void convertHistory(ObjectNode record) {
        record.remove("formerClusterIds");
        record.findParents("admittedDirectories")
                .forEach(origin -> ((ObjectNode) origin).remove("admittedDirectories"));
        record.findValues("acceptedTerms")
                .forEach(terms -> terms.forEach(term -> ((ObjectNode) term).put("commandCount", Long.MAX_VALUE)));
        if (record.get("lossRecords") instanceof ObjectNode lossRecords) {
            lossRecords.remove("topicCreationPosition");
            lossRecords.set("servedPosition", lossRecords.at("/history/position"));
        }
    }

    private static void convertDecoding(JsonNode decoding) {
        ((ObjectNode) decoding).set("rules", FORMER_RULES);
        decoding.path("formerSchemas").forEach(former -> ((ObjectNode) former).put("untilAppendMs", Watermarks.MIN));
    }

    /** A member had only the subscription for the group's protocol. */
    private static void convertMembership(JsonNode membership) {
        for (JsonNode element : membership.path("members")) {
            ObjectNode member = (ObjectNode) element;
            ObjectNode protocol =
                    member.putNull("instanceId").putArray("protocols").addObject();
            protocol.set("name", membership.get("protocolName"));
            protocol.set("subscription", member.remove("subscription"));
        }
    }
}
