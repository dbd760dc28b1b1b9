package dev.gangway.log.kafka.admin;

import dev.gangway.log.kafka.wire.ChangeSender;
import dev.gangway.log.kafka.wire.Countdown;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Applies the topic changes of one request. All are validated first, and none is applied if one is superseded, because
 * some clients retry only the whole request. Others retry nothing, so this node waits for an unavailable coordinator.
 */
final class TopicChanges {
    private static final long COORDINATOR_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long VISIBILITY_POLL_INTERVAL_NS = 5_000_000;
    private static final int VISIBILITY_POLL_COUNT = 400;

    interface MessageFactory {
        NodeMessage createMessage(long requestId, String changeId, NodeMessage.Origin origin, boolean validateOnly);
    }

    private record Change(String id, MessageFactory factory, BooleanSupplier isVisible, Consumer<Reply> callback) {}

    private final ChangeSender sender;
    private final EventLoop loop;
    private final long deadlineNs;
    private final Countdown completion;
    private final List<Change> changes = new ArrayList<>();
    private boolean superseded;

    TopicChanges(ChangeSender sender, EventLoop loop, Runnable onComplete) {
        this.sender = sender;
        this.loop = loop;
        deadlineNs = loop.getNanoTime() + COORDINATOR_TIMEOUT_NS;
        completion = new Countdown(onComplete);
    }

    /** Reports success only once {@code isVisible}, so that the client's next Metadata request shows the change. */
    void addChange(MessageFactory factory, BooleanSupplier isVisible, Consumer<Reply> callback) {
        completion.addPart();
        changes.add(new Change(
                "kafka-" + loop.getRandom().nextLong(),
                factory,
                isVisible,
                callback.andThen(reply -> completion.completePart())));
    }

    void applyChanges(boolean validateOnly) {
        List<Runnable> applications = new ArrayList<>();
        Countdown validation = new Countdown(() -> applications.forEach(Runnable::run));
        for (Change change : changes) {
            validation.addPart();
            sendChange(change, true, reply -> {
                superseded |= reply.status() == Reply.Status.SUPERSEDED;
                if (reply.status() == Reply.Status.OK && !validateOnly) {
                    applications.add(() -> applyChange(change));
                } else {
                    change.callback.accept(reply);
                }
                validation.completePart();
            });
        }
        validation.completePart();
        completion.completePart();
    }

    private void applyChange(Change change) {
        if (superseded) {
            change.callback.accept(new Reply(0, Reply.Status.SUPERSEDED, "", List.of()));
        } else {
            sendChange(change, false, reply -> waitUntilVisible(change, reply, VISIBILITY_POLL_COUNT));
        }
    }

    private void sendChange(Change change, boolean validateOnly, Consumer<Reply> callback) {
        sender.sendChange(
                (requestId, origin) -> change.factory.createMessage(requestId, change.id, origin, validateOnly),
                () -> sendChange(change, validateOnly, callback),
                reply -> {
                    if (reply.status() == Reply.Status.UNAVAILABLE && loop.getNanoTime() - deadlineNs < 0) {
                        loop.scheduleTask(RETRY_DELAY_NS, () -> sendChange(change, validateOnly, callback));
                    } else {
                        callback.accept(reply);
                    }
                });
    }

    private void waitUntilVisible(Change change, Reply reply, int remainingPolls) {
        if (reply.status() != Reply.Status.OK || remainingPolls == 0 || change.isVisible.getAsBoolean()) {
            change.callback.accept(reply);
        } else {
            loop.scheduleTask(VISIBILITY_POLL_INTERVAL_NS, () -> waitUntilVisible(change, reply, remainingPolls - 1));
        }
    }
}
