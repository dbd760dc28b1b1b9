package dev.gangway.coordinator.http;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.coordinator.consensus.DataLossApproval;
import dev.gangway.coordinator.consensus.RecoveryControl;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.tls.TlsCredentials;
import dev.gangway.testsupport.TestPorts;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A real HTTP server over an {@link AdminService} that records its calls and answers from {@link StatusFixtures}. */
final class FakeCoordinator implements RecoveryControl, AutoCloseable {
    record Call(String methodName, Object argument) {}

    static final TopicStatus TOPIC =
            new TopicStatus("topic", TopicKind.INPUT, 4, 1000, -1, -1, null, List.of(), List.of());
    static final TopicSchema SCHEMA = new TopicSchema(JobSpec.Format.JSON, null);
    static final NodeStatus NODE = StatusFixtures.createCluster().nodes().get(0);

    private static final ObjectMapper MAPPER = AdminJson.createMapper();

    final List<Call> calls = new CopyOnWriteArrayList<>();
    /** The version of each conditional command. */
    final List<String> conditions = new CopyOnWriteArrayList<>();

    final Address address;
    volatile boolean leading;
    volatile boolean outage;
    volatile String jobName = "card-velocity";
    volatile @Nullable String leaderId;
    volatile @Nullable String recoveryStatus;

    /** Returns the result of a call with an argument, or null for the fixture. */
    volatile Function<Call, CompletableFuture<?>> interceptor = call -> null;

    /** Changes the JSON form of the cluster's status, and of the first job's. */
    volatile Consumer<ObjectNode> clusterEditor = cluster -> {};

    volatile Consumer<ObjectNode> jobEditor = job -> {};

    private final long startMs = System.currentTimeMillis();
    private final AdminHttpServer server;

    FakeCoordinator(String nodeId, boolean leading, @Nullable TlsCredentials credentials) {
        this(nodeId, Map.of(nodeId, new Address("127.0.0.1", TestPorts.allocatePort())), leading, credentials);
    }

    FakeCoordinator(
            String nodeId, Map<String, Address> addresses, boolean leading, @Nullable TlsCredentials credentials) {
        this.leading = leading;
        address = addresses.get(nodeId);
        AdminService service = (AdminService) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {AdminService.class},
                (proxy, method, arguments) -> method.getName().equals("executeAtVersion")
                        ? executeAtVersion((AdminService) proxy, arguments)
                        : answerCall(method.getName(), arguments));
        server = new AdminHttpServer(new AdminHttpConfig(nodeId, addresses, credentials), service, this);
        server.start();
    }

    @SuppressWarnings("unchecked")
    private CompletableFuture<?> executeAtVersion(AdminService service, Object[] arguments) {
        conditions.add((String) arguments[1]);
        return ((Function<AdminService, CompletableFuture<?>>) arguments[2]).apply(service);
    }

    private CompletableFuture<?> answerCall(String methodName, Object @Nullable [] arguments) {
        if (!leading) {
            return CompletableFuture.failedFuture(
                    new AdminException(new AdminError(AdminError.Kind.NOT_LEADER, "not the leader", leaderId)));
        }
        if (methodName.equals("getVersion")) {
            return CompletableFuture.completedFuture(address.port() + "." + arguments[0]);
        }
        if (arguments != null) {
            Call call = new Call(methodName, arguments[0]);
            calls.add(call);
            CompletableFuture<?> intercepted = interceptor.apply(call);
            if (intercepted != null) {
                return intercepted;
            }
        }
        long elapsedS = (System.currentTimeMillis() - startMs) / 1000;
        return CompletableFuture.completedFuture(
                switch (methodName) {
                    case "getClusterStatus", "finalizeUpgrade" ->
                        editStatus(StatusFixtures.createCluster(), ClusterStatus.class, clusterEditor);
                    case "listJobs" ->
                        List.of(
                                editStatus(
                                        StatusFixtures.createJob(jobName, startMs, elapsedS, outage),
                                        JobStatus.class,
                                        jobEditor),
                                StatusFixtures.createJob(StatusFixtures.MARKUP, startMs, 0));
                    case "listTopics" -> List.of(TOPIC);
                    case "createTopic", "alterTopic", "describeTopic" -> TOPIC;
                    case "getTopicSchema" -> SCHEMA;
                    case "deleteTopic" -> null;
                    case "acceptDataLoss" -> new DataLossReport(0, List.of("loss"), List.of());
                    case "drainNode", "undrainNode", "removeNode", "abandonReplicas" -> NODE;
                    default -> StatusFixtures.createJob("job", 0, 0);
                });
    }

    private static <T> T editStatus(T status, Class<T> type, Consumer<ObjectNode> editor) {
        ObjectNode tree = MAPPER.valueToTree(status);
        editor.accept(tree);
        return MAPPER.convertValue(tree, type);
    }

    @Override
    public @Nullable String getRecoveryStatus() {
        return recoveryStatus;
    }

    @Override
    public CompletableFuture<Void> approveDataLoss(DataLossApproval approval) {
        Call call = new Call("approveDataLoss", approval.name());
        calls.add(call);
        var unused = interceptor.apply(call);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<InputStream> createBackup() {
        return CompletableFuture.completedFuture(new ByteArrayInputStream(new byte[] {1, 2, 3}));
    }

    /** Sends {@code head} and {@code body} as they are, and returns the whole response. */
    String exchangeText(String head, String body) throws IOException {
        try (Socket socket = sendText(head, body)) {
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    Socket sendText(String head, String body) throws IOException {
        Socket socket = new Socket(address.host(), address.port());
        socket.getOutputStream()
                .write((head.replace("\n", "\r\n") + "\r\n\r\n" + body).getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    @Override
    public void close() {
        server.close();
    }
}
