package dev.gangway.coordinator.metadata;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.coordinator.consensus.StreamedContent;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies the consensus log to the {@link Metadata}, and starts and ends the terms in which this replica leads. */
public final class MetadataStateMachine implements MetadataLog.StateMachine {
    /** The activity of a leader. */
    public interface Term {
        /** The committed metadata already includes {@code changes}. */
        void onCommit(List<Change> changes);

        void endTerm();
    }

    private final MetadataLog log;
    private final RandomGenerator random;
    private final Function<MetadataStore, Term> termFactory;
    private Metadata metadata = new Metadata();
    private @Nullable ActiveTerm active;
    private @Nullable String leaderId;
    private Runnable leaderChangeListener = () -> {};

    private record ActiveTerm(MetadataStore store, Term term) {}

    public MetadataStateMachine(MetadataLog log, RandomGenerator random, Function<MetadataStore, Term> termFactory) {
        this.log = log;
        this.random = random;
        this.termFactory = termFactory;
    }

    /** {@code listener} runs after a term has begun or ended, or another replica leads. */
    public void setLeaderChangeListener(Runnable listener) {
        leaderChangeListener = listener;
    }

    public @Nullable String getLeaderId() {
        return leaderId;
    }

    @Override
    public void applyCommand(byte[] entry) {
        byte[] bytes = metadata.getCommandFragments().addEntry(entry);
        if (bytes == null) {
            return;
        }
        Command command = active == null
                ? MetadataCodec.decodeValue(bytes, Command.class)
                : active.store().decodeCommand(bytes);
        Rollback previousRollback = metadata.getLossRecords().getRollback();
        if (!metadata.applyCommand(command) || active == null) {
            return;
        }
        Runnable callback = active.store().acknowledgeCommand(command.id());
        if (callback == null) {
            // A delayed command of an earlier term came first, so every pending command will be ignored.
            replaceTerm(true);
        } else if (!Objects.equals(previousRollback, metadata.getLossRecords().getRollback())) {
            // A term either waits for lost metadata or works, from its beginning.
            callback.run();
            replaceTerm(true);
        } else {
            active.term().onCommit(command.changes());
            callback.run();
        }
    }

    @Override
    public StreamedContent captureSnapshot() {
        Snapshot snapshot = metadata.toSnapshot();
        return output -> MetadataCodec.writeValue(snapshot, output);
    }

    @Override
    public void restoreSnapshot(InputStream snapshot) throws IOException {
        // The heap may not hold both states.
        metadata = new Metadata();
        metadata = new Metadata(MetadataCodec.readValue(snapshot, Snapshot.class));
        replaceTerm(active != null);
    }

    @Override
    public void onLeadershipChange(boolean leading, @Nullable String newLeaderId) {
        leaderId = newLeaderId;
        replaceTerm(leading);
    }

    private void replaceTerm(boolean leading) {
        if (active != null) {
            active.term().endTerm();
            active = null;
        }
        if (leading) {
            MetadataStore store = new MetadataStore(log, random, metadata);
            active = new ActiveTerm(store, termFactory.apply(store));
        }
        leaderChangeListener.run();
    }
}
