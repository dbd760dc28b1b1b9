package dev.gangway.operators.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private final MemoryAccount root = MemoryAccount.createRoot(256 * 1024);
    private final MemoryAccount child = root.createChild();

    @Test
    void freeBuffersCountForTheRootUpToThePoolsLimit() {
        byte[] first = child.acquireBuffer(1000);
        byte[] second = child.acquireBuffer(1000);
        assertThat(root.getUsedBytes()).isEqualTo(2048);

        child.recycleBuffer(first);
        child.recycleBuffer(second);

        assertThat(child.getUsedBytes()).isZero();
        assertThat(root.getUsedBytes()).isEqualTo(1024);
        assertThat(root.createChild().acquireBuffer(1024)).isSameAs(first);
        assertThat(root.getUsedBytes()).isEqualTo(1024);
    }

    @Test
    void largeBufferWithItsHeaderFillsWholeHeapRegions() {
        MemoryAccount account = MemoryAccount.createUnlimited();
        byte[] buffer = account.acquireBuffer(600_000);
        account.recycleBuffer(buffer);

        assertThat(buffer.length).isBetween((1 << 20) - 64, (1 << 20) - 16);
        assertThat(account.acquireBuffer(buffer.length + 1).length).isBetween((2 << 20) - 64, (2 << 20) - 16);
        assertThat(account.acquireBuffer(buffer.length)).isSameAs(buffer);
    }

    @Test
    void closedAccountNoLongerCountsForItsParent() {
        MemoryAccount grandchild = child.createChild();
        grandchild.addBytes(100);
        root.addBytes(7);

        child.close();
        child.close();
        grandchild.addBytes(50);
        grandchild.close();

        assertThat(root.getUsedBytes()).isEqualTo(7);
    }

    @Test
    void listenerRunsForEachAllocationAboveTheThreshold() {
        List<Long> reportedBytes = new ArrayList<>();
        root.setThresholdListener(100, () -> reportedBytes.add(root.getUsedBytes()));

        for (long byteCount : new long[] {100, 10, -5, 1}) {
            child.addBytes(byteCount);
        }

        assertThat(reportedBytes).containsExactly(110L, 106L);
    }
}
