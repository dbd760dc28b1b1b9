package dev.gangway.simulation.cluster;

import dev.gangway.protocol.admin.AdminService;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Set;

/** The clients' rule for offset gaps, independent of the engine's: none may appear before the test has approved a loss. */
public final class LossApprovals {
    private static final long FLOOR_UNIT = 100_000_000_000L;
    private static final Set<String> APPROVAL_METHODS = Set.of("acceptDataLoss", "abandonReplicas");

    private boolean hasApproval;

    public AdminService observeCalls(AdminService service) {
        return (AdminService) Proxy.newProxyInstance(
                AdminService.class.getClassLoader(),
                new Class<?>[] {AdminService.class},
                (proxy, method, arguments) -> {
                    hasApproval |= APPROVAL_METHODS.contains(method.getName());
                    try {
                        return method.invoke(service, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getTargetException();
                    }
                });
    }

    /** Whether the batch after one that ends at {@code endOffset} may begin at {@code baseOffset}. */
    public boolean canFollow(long endOffset, long baseOffset) {
        return baseOffset == endOffset || (hasApproval && baseOffset > endOffset && baseOffset % FLOOR_UNIT == 0);
    }
}
