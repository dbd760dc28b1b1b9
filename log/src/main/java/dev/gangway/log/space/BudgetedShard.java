package dev.gangway.log.space;

import dev.gangway.log.replication.Replica;
import dev.gangway.log.replication.SpaceReport;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import java.util.List;

/** What {@link DiskBudget} reads from a shard on this node. */
public interface BudgetedShard {
    ShardInfo getInfo();

    List<TopicInfo> getTopics();

    Replica getReplica();

    /** The bytes of input that some job has not processed. */
    long getUnprocessedBytes();

    /** The bytes of changelogs that an update has made obsolete, and that only the job's progress releases. */
    long getObsoleteBytes();

    List<SpaceReport.TopicSize> getTopicSizes();
}
