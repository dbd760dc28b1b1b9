package dev.gangway.log.kafka.wire;

import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.IDEMPOTENT_WRITE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Role;
import org.apache.kafka.common.acl.AclOperation;

/** Translates a client's roles into Kafka's bit fields of authorized operations. */
public final class AuthorizedOperations {
    private AuthorizedOperations() {}

    public static int encodeForTopic(KafkaRequest<?> request, TopicInfo topic) {
        return encodeIf(true, DESCRIBE, DESCRIBE_CONFIGS)
                | encodeIf(topic.permitsReading(request.getPermissions()), READ)
                | encodeIf(request.getPermissions().canProduce(topic.name()) && topic.kind() == TopicKind.INPUT, WRITE)
                | encodeIf(request.hasRole(Role.ADMIN), CREATE, DELETE);
    }

    public static int encodeForGroup(KafkaRequest<?> request, String groupId) {
        return encodeIf(request.getPermissions().canUseGroup(groupId), READ, DESCRIBE, DELETE);
    }

    public static int encodeForCluster(KafkaRequest<?> request) {
        return encodeIf(true, DESCRIBE, DESCRIBE_CONFIGS)
                | encodeIf(request.hasRole(Role.PRODUCE), IDEMPOTENT_WRITE)
                | encodeIf(request.hasRole(Role.ADMIN), CREATE);
    }

    private static int encodeIf(boolean authorized, AclOperation... operations) {
        int bits = 0;
        for (AclOperation operation : operations) {
            bits |= 1 << operation.code();
        }
        return authorized ? bits : 0;
    }
}
