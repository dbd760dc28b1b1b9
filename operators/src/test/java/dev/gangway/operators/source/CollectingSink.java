package dev.gangway.operators.source;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the class and effective time of everything that a source emits. */
final class CollectingSink implements EventSink {
    private static final ObjectMapper JSON = new ObjectMapper();

    record Result(
            long offset,
            String recordClass,
            long effectiveTime,
            @Nullable String id,
            String detail) {}

    final List<Result> results = new ArrayList<>();

    @Override
    public void onEvent(DecodedEvent event, long effectiveTime, boolean late, int partition, long offset) {
        results.add(new Result(
                offset, late ? "late" : "on_time", effectiveTime, event.getId().formatText(), ""));
    }

    @Override
    public void onException(@Nullable Key id, long effectiveTime, int partition, long offset, ByteWriter row) {
        try {
            JsonNode json = JSON.readTree(row.toByteArray());
            results.add(new Result(
                    json.get("offset").asLong(),
                    json.get("reason").asText(),
                    effectiveTime,
                    json.get("event_id").textValue(),
                    json.get("detail").asText()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<String> getClasses() {
        return results.stream().map(Result::recordClass).toList();
    }
}
