package dev.gangway.protocol.registry;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The requests to a schema registry. A future completes on any thread, within a timeout. It fails unless the registry
 * has given a definite answer, with a message that contains no credentials.
 */
public interface SchemaRegistryService {
    /** The result is as in {@link WriterSchema#schema}; empty if the registry states that {@code id} does not exist. The {@code subject} of the record selects the context of the id. */
    CompletableFuture<Optional<String>> fetchSchema(String url, String subject, int id);

    /** Returns the id of {@code schema}, and registers it unless {@code subject} already has it. A refusal is a {@link RegistryRefusalException}. */
    CompletableFuture<Integer> registerSchema(String url, String subject, String schema);
}
