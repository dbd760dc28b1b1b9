package dev.gangway.log.kafka;

import dev.gangway.log.kafka.admin.ConfigHandler;
import dev.gangway.log.kafka.admin.MetadataHandler;
import dev.gangway.log.kafka.admin.TopicAdminHandler;
import dev.gangway.log.kafka.fetch.FetchHandler;
import dev.gangway.log.kafka.fetch.ListOffsetsHandler;
import dev.gangway.log.kafka.group.GroupRegistry;
import dev.gangway.log.kafka.group.MembershipHandler;
import dev.gangway.log.kafka.group.OffsetHandler;
import dev.gangway.log.kafka.produce.ProduceHandler;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.ApiTable;
import dev.gangway.log.kafka.wire.KafkaServer;
import dev.gangway.log.kafka.wire.ResponseBudget;
import dev.gangway.log.service.PartitionService;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Serves the Kafka wire protocol from a {@link PartitionService}.
 *
 * <p>The highest versions are the last ones without topic ids, client-side leader epoch validation and static group
 * membership. No consumer ever sees a record that is later truncated, so it has nothing to validate.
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
        ProduceHandler produceHandler = new ProduceHandler(service, views, loop.getRandom());
        TopicAdminHandler topicAdminHandler = new TopicAdminHandler(service, views, loop);
        GroupRegistry groups = new GroupRegistry(service, views, loop);
        MembershipHandler membershipHandler = new MembershipHandler(groups);
        OffsetHandler offsetHandler = new OffsetHandler(groups, service, views);
        ResponseBudget responses = new ResponseBudget(loop);
        fetchHandler = new FetchHandler(service, views, loop, responses);

        ApiTable apis = new ApiTable();
        apis.addHandler(ApiKeys.PRODUCE, 8, produceHandler::handleProduce);
        apis.addHandler(ApiKeys.INIT_PRODUCER_ID, 1, produceHandler::handleInitProducerId);
        apis.addHandler(ApiKeys.FETCH, 11, fetchHandler::handleFetch);
        apis.addHandler(ApiKeys.LIST_OFFSETS, 5, new ListOffsetsHandler(service, views)::handleListOffsets);
        apis.addHandler(ApiKeys.METADATA, 8, new MetadataHandler(service, views, loop)::handleMetadata);
        apis.addHandler(ApiKeys.CREATE_TOPICS, 4, topicAdminHandler::handleCreateTopics);
        apis.addHandler(ApiKeys.DELETE_TOPICS, 5, topicAdminHandler::handleDeleteTopics);
        apis.addHandler(ApiKeys.CREATE_PARTITIONS, 1, topicAdminHandler::handleCreatePartitions);
        apis.addHandler(ApiKeys.DESCRIBE_CONFIGS, 2, new ConfigHandler(views)::handleDescribeConfigs);
        apis.addHandler(ApiKeys.FIND_COORDINATOR, 2, membershipHandler::handleFindCoordinator);
        apis.addHandler(ApiKeys.JOIN_GROUP, 4, membershipHandler::handleJoinGroup);
        apis.addHandler(ApiKeys.SYNC_GROUP, 2, membershipHandler::handleSyncGroup);
        apis.addHandler(ApiKeys.HEARTBEAT, 2, membershipHandler::handleHeartbeat);
        apis.addHandler(ApiKeys.LEAVE_GROUP, 2, membershipHandler::handleLeaveGroup);
        apis.addHandler(ApiKeys.DESCRIBE_GROUPS, 4, membershipHandler::handleDescribeGroups);
        apis.addHandler(ApiKeys.OFFSET_COMMIT, 6, offsetHandler::handleOffsetCommit);
        apis.addHandler(ApiKeys.OFFSET_FETCH, 5, offsetHandler::handleOffsetFetch);
        server = new KafkaServer(environment, apis, service, responses);
    }

    /** Call on the event loop. */
    public void start() {
        service.setShardListener(fetchHandler::onShardChanged);
        service.setRejoinListener(server::closeConnections);
        server.startListener(listenAddress);
    }
}
