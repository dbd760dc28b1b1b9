package dev.gangway.worker.lookup;

import static java.util.Objects.requireNonNull;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowEncoder;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.job.RowLayout;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One window stage as a lookup server knows it. It outlives the stage's routes. */
final class LookupStage {
    private final KeyParser parser;
    private final RowEncoder encoder;
    private final RowResults results;
    private final RecentAnswers recentAnswers;
    private final Key key = new Key();
    private final ByteWriter json = new ByteWriter(128);
    private LookupRoute route;

    LookupStage(LookupRoute route, RecentAnswers recentAnswers) {
        this.route = route;
        RowLayout layout = route.layout().toRowLayout();
        parser = new KeyParser(layout.keyFields());
        encoder = RowEncoder.createJsonEncoder(layout, List.of());
        results = new RowResults(layout);
        this.recentAnswers = recentAnswers;
    }

    LookupRoute getRoute() {
        return route;
    }

    RecentAnswers getRecentAnswers() {
        return recentAnswers;
    }

    /** Returns false if {@code newRoute} is that of another stage. */
    boolean tryUpdateRoute(@Nullable LookupRoute newRoute) {
        if (newRoute == null
                || newRoute.outputTopicId() != route.outputTopicId()
                || newRoute.stageId() != route.stageId()) {
            return false;
        }
        route = newRoute;
        return true;
    }

    /** Throws {@link MalformedDataException} if the lookup's text is no key of this stage. */
    void assignKey(Lookup lookup) {
        parser.parseKey(lookup.name.text(), key);
        lookup.stage = this;
        lookup.key = Arrays.copyOf(key.getBytes(), key.getLength());
        lookup.keyHash = key.computeHash();
    }

    /** The JSON object of a lookup with results. */
    byte[] encodeAnswer(Lookup lookup) {
        LookupFrames.decodeResults(requireNonNull(lookup.results), results);
        json.clear();
        encoder.writeValue(key.setEncoded(lookup.key, 0), lookup.windowEnd, results, json);
        return json.toByteArray();
    }
}
