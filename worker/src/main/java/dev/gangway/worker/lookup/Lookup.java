package dev.gangway.worker.lookup;

import static java.util.Objects.requireNonNull;

import dev.gangway.operators.stage.DeferredState;
import org.jspecify.annotations.Nullable;

/** One key of a request. It is pending in the {@link LookupRouter} until it has {@link #results} or an {@link #error}. */
final class Lookup {
    final LookupSession session;
    final LookupRequest request;
    final LookupRequest.StageKey name;
    long startNs;

    /** Unique for each time that the lookup becomes pending, and for each stage. */
    long id;

    /** The request's, or a higher one that keeps the key's answers in order. */
    long minWindowEnd;

    /** Null until the server knows the routes. */
    @Nullable
    LookupStage stage;

    /** In the encoding of {@link Key}. */
    byte[] key = LookupFrames.NO_RECORD;

    long keyHash;

    /** The link that has been given the lookup last, and the job id of that link's copy. */
    @Nullable
    OwnerLink link;

    long jobId;
    int keyGroup;
    long startTick;
    int sendCount;
    long retryNs;

    /** Whether the owner has no usable state, or no process. */
    boolean stateMissing;

    /** That of the results, or else the highest that an owner has reported. */
    long windowEnd = DeferredState.NO_WINDOW_END;

    byte @Nullable [] results;

    @Nullable
    LookupError error;

    Lookup(LookupSession session, LookupRequest request, LookupRequest.StageKey name, long startNs) {
        this.session = session;
        this.request = request;
        this.name = name;
        this.startNs = startNs;
        minWindowEnd = request.minWindowEnd();
    }

    LookupStage getStage() {
        return requireNonNull(stage);
    }

    boolean isComplete() {
        return results != null || error != null;
    }
}
