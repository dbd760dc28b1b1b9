package dev.gangway.simulatedruntime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final String PATH = "shard/segment";

    private final Simulator simulator = new Simulator(1);
    private final SimulatedHost host = simulator.addHost("host");
    private final SimulatedDisk device = host.getDisk();
    private final List<String> results = new ArrayList<>();
    private Disk disk = host.start().getDisk();

    @Test
    void mutationsRunInOrderAndReadsAreExact() throws IOException {
        writeText(0, "abcdef");
        disk.truncateFile(PATH, 2, this::recordResult);
        writeText(2, "XY");
        assertThat(results).isEmpty();
        simulator.runFor(SECOND);
        readRanges(new long[] {3, 0}, new int[] {1, 2});
        readRanges(new long[] {3}, new int[] {2});
        assertThat(results.subList(0, 4)).containsExactly("ok", "ok", "ok", "Yab");
        assertThat(results.get(4)).contains("length=2 size=4");
        assertThat(disk.readBlocking(PATH, 1, 100).toString(UTF_8)).isEqualTo("bXY");
        assertThat(disk.listDirectory("")).containsExactly("shard");
        disk.deletePath("shard", this::recordResult);
        simulator.runFor(SECOND);
        assertThat(disk.listDirectory("")).isEmpty();
    }

    @Test
    void powerLossKeepsSyncedBytesAndDropsOrTearsTheRest() {
        Set<String> contents = new HashSet<>();
        for (int iteration = 0; iteration < 200; iteration++) {
            device.eraseFiles();
            disk = host.restartProcess().getDisk();
            writeText(0, "synced");
            disk.syncFile(PATH, this::recordResult);
            writeText(6, "ab");
            simulator.runFor(SECOND);
            host.cutPower();
            contents.add(readContent());
        }
        assertThat(contents).containsExactlyInAnyOrder("synced", "synceda", "syncedab");
    }

    @Test
    void killKeepsUnsyncedWrites() {
        writeText(0, "cached");
        simulator.runFor(SECOND);
        host.killProcess();
        assertThat(readContent()).isEqualTo("cached");
    }

    @Test
    void interruptedReplaceIsAtomic() {
        Set<String> contents = new HashSet<>();
        for (int iteration = 0; iteration < 50; iteration++) {
            device.writeFile(PATH, "old".getBytes(UTF_8));
            host.restartProcess()
                    .getDisk()
                    .replaceFile(PATH, Unpooled.copiedBuffer("newer", UTF_8), this::recordResult);
            host.cutPower();
            contents.add(readContent());
        }
        simulator.runFor(SECOND);
        assertThat(contents).containsExactlyInAnyOrder("old", "newer");
        assertThat(results).isEmpty();
    }

    @Test
    void hungFullAndFailingDisksRecoverWhenTheFaultEnds() {
        device.setHung(true);
        device.setFull(true);
        writeText(0, "a");
        simulator.runFor(SECOND);
        assertThat(results).isEmpty();
        device.setHung(false);
        simulator.runFor(SECOND);
        device.setFailureProbability(1);
        disk.syncFile(PATH, this::recordResult);
        simulator.runFor(SECOND);
        device.clearFaults();
        writeText(0, "a");
        simulator.runFor(SECOND);
        assertThat(results).containsExactly(PATH + ": No space left on device", PATH + ": Input/output error", "ok");
    }

    @Test
    void snapshotIsUnaffectedByLaterCorruption() {
        device.writeFile(PATH, "old".getBytes(UTF_8));
        SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
        device.corruptFile(PATH);
        host.cutPower();
        assertThat(readContent()).isNotEqualTo("old");
        device.restoreSnapshot(snapshot);
        assertThat(readContent()).isEqualTo("old");
    }

    private void writeText(long position, String text) {
        disk.writeFile(PATH, position, Unpooled.copiedBuffer(text, UTF_8), this::recordResult);
    }

    private void readRanges(long[] positions, int[] lengths) {
        disk.readRanges(PATH, positions, lengths, new Disk.ReadCallback() {
            @Override
            public void onData(ByteBuf data) {
                results.add(data.toString(UTF_8));
            }

            @Override
            public void onError(IOException error) {
                recordResult(error);
            }
        });
        simulator.runFor(SECOND);
    }

    private String readContent() {
        return new String(device.readFile(PATH), UTF_8);
    }

    private void recordResult(IOException error) {
        results.add(error == null ? "ok" : error.getMessage());
    }
}
