package dev.gangway.coordinator.membership;

import dev.gangway.protocol.cluster.EpochStep;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.MalformedFrameException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Refuses messages that decode but lack a value, so that they close one connection instead of the process. */
final class NodeMessageValidator {
    private static final int MAX_NAME_LENGTH = 255;
    private static final int MAX_SLOT_COUNT = 1 << 16;

    private NodeMessageValidator() {}

    static void validateMessage(NodeMessage message, boolean first) {
        if ((message instanceof NodeMessage.Registration) != first) {
            throw new MalformedFrameException("a session has exactly one registration, as its first message");
        }
        if (!isComplete(message)) {
            throw new MalformedFrameException(message.getClass().getSimpleName() + " has a missing or invalid value");
        }
    }

    private static boolean isComplete(NodeMessage message) {
        if (message instanceof NodeMessage.EpochPrepared report) {
            return report.slowestBarrier() == null
                    || report.slowestBarrier().stepDurationsUs().length == EpochStep.values().length;
        } else if (message instanceof NodeMessage.WorkerHeartbeat heartbeat) {
            return matchAll(heartbeat.members(), NodeMessageValidator::isValidProgress);
        } else if (message instanceof NodeMessage.LookupReport report) {
            return report.counts() != null
                    && report.counts().answers() >= 0
                    && report.counts().errors() != null
                    && report.counts().errors().values().stream().allMatch(count -> count != null && count >= 0);
        } else if (message instanceof NodeMessage.LogHeartbeat heartbeat) {
            return matchAll(
                            heartbeat.shards(),
                            report -> report.state() != null
                                    && report.recovery() != null
                                    && report.recovery().committed() != null
                                    && report.recovery().waitsFor() != null
                                    && report.progress() != null
                                    && report.progress().inSyncReplicas() != null)
                    && hasNoNull(heartbeat.unreachablePeers())
                    && matchAll(
                            heartbeat.inputEnds(),
                            end -> end.position() != null && end.startOffsets() != null && end.endOffsets() != null);
        } else if (message instanceof NodeMessage.RegisterWorker worker) {
            return isName(worker.nodeId())
                    && isName(worker.host())
                    && worker.slotCount() >= 0
                    && worker.slotCount() <= MAX_SLOT_COUNT
                    && matchAll(worker.loopAddresses(), NodeMessageValidator::isAddress)
                    && !worker.loopAddresses().isEmpty()
                    && (worker.lookupAddress() == null || isAddress(worker.lookupAddress()))
                    && worker.versions() != null
                    && hasNoNull(worker.attempts());
        } else if (message instanceof NodeMessage.RegisterLogNode node) {
            return isName(node.nodeId())
                    && isName(node.host())
                    && isAddress(node.address())
                    && isAddress(node.kafkaAddress())
                    && node.versions() != null
                    && hasNoNull(node.storedShardIds())
                    && (node.metadata() == null || isValidCopy(node.metadata()));
        } else if (message instanceof NodeMessage.RedirectReport report) {
            return hasNoNull(report.redirectedNodeIds());
        } else if (message instanceof NodeMessage.FindLeader request) {
            return isName(request.nodeId());
        } else if (message instanceof NodeMessage.Unreachable report) {
            return isName(report.nodeId());
        } else if (message instanceof NodeMessage.PathChecked result) {
            return isName(result.nodeId());
        } else if (message instanceof NodeMessage.AttemptFailed failure) {
            return failure.reason() != null;
        } else if (message instanceof NodeMessage.NeedSchemas request) {
            return request.schemaIds() != null;
        } else if (message instanceof NodeMessage.CreateTopic request) {
            return request.name() != null;
        } else if (message instanceof NodeMessage.DeleteTopic request) {
            return request.name() != null;
        } else if (message instanceof NodeMessage.CommitOffsets request) {
            return request.consumerGroup() != null && hasNoNull(request.offsets());
        } else if (message instanceof NodeMessage.FetchOffsets request) {
            return request.consumerGroup() != null;
        } else if (message instanceof NodeMessage.FetchJobSchema request) {
            return request.jobName() != null;
        } else if (message instanceof NodeMessage.FetchJobWatermark request) {
            return request.jobName() != null;
        } else if (message instanceof NodeMessage.ListGroups request) {
            return request.previousName() != null;
        } else if (message instanceof NodeMessage.DeleteGroup request) {
            return request.consumerGroup() != null;
        } else if (message instanceof NodeMessage.StoreMembership request) {
            return isName(request.consumerGroup()) && isValidMembership(request.membership());
        }
        return true;
    }

    private static boolean isValidCopy(MetadataExcerpt copy) {
        LogTopology topology = copy.topology();
        return copy.firstPosition() != null
                && copy.position() != null
                && copy.servedPosition() != null
                && copy.encodedJobs() != null
                && topology != null
                && topology.clusterId() != null
                && hasNoNull(topology.nodes())
                && hasNoNull(topology.topics())
                && hasNoNull(topology.shards())
                && topology.deletions() != null;
    }

    private static boolean isValidProgress(NodeMessage.MemberProgress progress) {
        return hasNoNull(progress.waitingFor())
                && (progress.metrics() == null || progress.metrics().rowCountByStageId() != null);
    }

    private static boolean isValidMembership(@Nullable GroupMembership membership) {
        return membership != null
                && membership.protocolType() != null
                && membership.protocolName() != null
                && matchAll(
                        membership.members(),
                        member -> isName(member.id())
                                && member.clientId() != null
                                && hasNoNull(member.protocols())
                                && member.protocols().stream()
                                        .allMatch(
                                                protocol -> protocol.name() != null && protocol.subscription() != null)
                                && member.assignment() != null);
    }

    private static boolean isName(@Nullable String name) {
        return name != null && !name.isEmpty() && name.length() <= MAX_NAME_LENGTH;
    }

    private static boolean isAddress(@Nullable Address address) {
        return address != null && isName(address.host());
    }

    private static boolean hasNoNull(@Nullable List<?> values) {
        return matchAll(values, value -> true);
    }

    private static <T> boolean matchAll(@Nullable List<T> values, Predicate<T> condition) {
        if (values == null) {
            return false;
        }
        for (T value : values) {
            if (value == null || !condition.test(value)) {
                return false;
            }
        }
        return true;
    }
}
