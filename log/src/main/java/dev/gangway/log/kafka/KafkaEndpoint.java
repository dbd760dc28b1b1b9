package dev.gangway.log.kafka;

import dev.gangway.log.kafka.admin.ConfigHandler;
import dev.gangway.log.kafka.admin.MetadataHandler;
import dev.gangway.log.kafka.admin.TopicAdminHandler;
import dev.gangway.log.kafka.fetch.FetchHandler;
import dev.gangway.log.kafka.fetch.ListOffsetsHandler;
import dev.gangway.log.kafka.group.GroupAdminHandler;
import dev.gangway.log.kafka.group.GroupRegistry;
import dev.gangway.log.kafka.group.MembershipHandler;
import dev.gangway.log.kafka.group.OffsetCommitHandler;
import dev.gangway.log.kafka.group.OffsetFetchHandler;
import dev.gangway.log.kafka.produce.ProduceHandler;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.ApiTable;
import dev.gangway.log.kafka.wire.KafkaServer;
import dev.gangway.log.node.PartitionService;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Serves the Kafka wire protocol from a {@link PartitionService}.
 *
 * <p>Every API is served in all its stable versions. No batch or offset has a leader epoch: no consumer ever sees a record
 * that is later truncated, so it has nothing to validate.
 *
 * <p>Thread ownership: the log node's event loop.
 */
public final class KafkaEndpoint {
    private final Address listenAddress;
    private final PartitionService service;
    private final FetchHandler fetchHandler;
    private final KafkaServer server;

    /** Loads the message classes, which is slow, so that no request stalls the event loop for them. */
    public KafkaEndpoint(String nodeId, Address listenAddress, Environment environment, PartitionService service) {
        this.listenAddress = listenAddress;
        this.service = service;
        EventLoop loop = environment.loop();
        ClusterViewCache views = new ClusterViewCache(nodeId, service);
        ProduceHandler produceHandler = new ProduceHandler(service, views, loop);
        TopicAdminHandler topicAdminHandler = new TopicAdminHandler(views, loop);
        GroupRegistry groups = new GroupRegistry(service, views, loop);
        MembershipHandler membershipHandler = new MembershipHandler(groups);
        GroupAdminHandler groupAdminHandler = new GroupAdminHandler(groups, service);
        MetadataHandler metadataHandler = new MetadataHandler(service, views, loop);
        fetchHandler = new FetchHandler(service, views, loop);

        ApiTable apis = new ApiTable();
        apis.addHandler(ApiKeys.PRODUCE, produceHandler::handleProduce);
        apis.addHandler(ApiKeys.INIT_PRODUCER_ID, produceHandler::handleInitProducerId);
        apis.addHandler(ApiKeys.FETCH, fetchHandler::handleFetch);
        apis.addHandler(ApiKeys.LIST_OFFSETS, new ListOffsetsHandler(service, views, loop)::handleListOffsets);
        apis.addHandler(ApiKeys.METADATA, metadataHandler::handleMetadata);
        apis.addHandler(ApiKeys.DESCRIBE_CLUSTER, metadataHandler::handleDescribeCluster);
        apis.addHandler(ApiKeys.CREATE_TOPICS, topicAdminHandler::handleCreateTopics);
        apis.addHandler(ApiKeys.DELETE_TOPICS, topicAdminHandler::handleDeleteTopics);
        apis.addHandler(ApiKeys.CREATE_PARTITIONS, topicAdminHandler::handleCreatePartitions);
        apis.addHandler(ApiKeys.DESCRIBE_CONFIGS, new ConfigHandler(service, views)::handleDescribeConfigs);
        apis.addHandler(ApiKeys.FIND_COORDINATOR, membershipHandler::handleFindCoordinator);
        apis.addHandler(ApiKeys.JOIN_GROUP, membershipHandler::handleJoinGroup);
        apis.addHandler(ApiKeys.SYNC_GROUP, membershipHandler::handleSyncGroup);
        apis.addHandler(ApiKeys.HEARTBEAT, membershipHandler::handleHeartbeat);
        apis.addHandler(ApiKeys.LEAVE_GROUP, membershipHandler::handleLeaveGroup);
        apis.addHandler(ApiKeys.DESCRIBE_GROUPS, groupAdminHandler::handleDescribeGroups);
        apis.addHandler(ApiKeys.LIST_GROUPS, groupAdminHandler::handleListGroups);
        apis.addHandler(ApiKeys.DELETE_GROUPS, groupAdminHandler::handleDeleteGroups);
        apis.addHandler(
                ApiKeys.OFFSET_COMMIT, new OffsetCommitHandler(groups, views, environment.loop())::handleOffsetCommit);
        apis.addHandler(ApiKeys.OFFSET_FETCH, new OffsetFetchHandler(service, views)::handleOffsetFetch);
        server = new KafkaServer(environment, apis, service);
    }

    /** Call on the event loop. */
    public void start() {
        service.setShardListener(fetchHandler::onShardChanged);
        service.setRejoinListener(server::closeConnectionsAfterPartition);
        service.setIsolationListener(server::closeConnectionsForIsolation);
        server.startListener(listenAddress);
    }
}
