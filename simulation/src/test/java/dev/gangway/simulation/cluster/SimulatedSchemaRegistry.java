package dev.gangway.simulation.cluster;

import dev.gangway.protocol.registry.RegistryRefusalException;
import dev.gangway.protocol.registry.SchemaRegistryService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A schema registry in memory, which assigns ids from 1. */
public final class SimulatedSchemaRegistry implements SchemaRegistryService {
    /** One for each request for an id. */
    public final List<String> fetchedSubjects = new ArrayList<>();

    /** Each registration of a new schema under one of these subjects fails, as for an incompatible schema. */
    public final List<String> refusedSubjects = new ArrayList<>();

    private final List<String> schemas = new ArrayList<>();
    private final Set<Map.Entry<String, String>> registrations = new HashSet<>();
    private boolean reachable = true;
    private boolean denying;
    private CompletableFuture<Void> release = CompletableFuture.completedFuture(null);

    /** No answer arrives until the returned action has run. */
    public Runnable delayAnswers() {
        CompletableFuture<Void> pending = new CompletableFuture<>();
        release = pending;
        return () -> pending.complete(null);
    }

    /** Like a follower that has yet to learn of an id. */
    public void denyNextFetch() {
        denying = true;
    }

    public void setReachable(boolean reachable) {
        this.reachable = reachable;
    }

    public int addSchema(String schema) {
        if (!schemas.contains(schema)) {
            schemas.add(schema);
        }
        return schemas.indexOf(schema) + 1;
    }

    public int countSchemas() {
        return schemas.size();
    }

    public String getSchema(int id) {
        return schemas.get(id - 1);
    }

    @Override
    public CompletableFuture<Optional<String>> fetchSchema(String url, String subject, int id) {
        fetchedSubjects.add(subject);
        boolean found = !denying && id >= 1 && id <= schemas.size();
        denying = false;
        return createAnswer(url, () -> found ? Optional.of(getSchema(id)) : Optional.empty());
    }

    @Override
    public CompletableFuture<Integer> registerSchema(String url, String subject, String schema) {
        if (refusedSubjects.contains(subject) && !registrations.contains(Map.entry(subject, schema))) {
            return CompletableFuture.failedFuture(
                    new RegistryRefusalException("schema registry " + url + ": status 409 for subject " + subject));
        }
        registrations.add(Map.entry(subject, schema));
        return createAnswer(url, () -> addSchema(schema));
    }

    private <T> CompletableFuture<T> createAnswer(String url, Supplier<T> answer) {
        return reachable
                ? release.thenApply(unused -> answer.get())
                : CompletableFuture.failedFuture(new IOException("schema registry " + url + ": unreachable"));
    }
}
