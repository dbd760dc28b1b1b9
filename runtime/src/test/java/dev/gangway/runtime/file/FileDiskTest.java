package dev.gangway.runtime.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.gangway.runtime.Disk;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.netty.NettyRuntime;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FileDiskTest {
    private final List<Throwable> errors = new CopyOnWriteArrayList<>();
    private final NettyRuntime runtime = new NettyRuntime(null, errors::add);
    private final EventLoop loop = runtime.createEnvironment("test", 0).loop();
    private Path root;
    private Disk disk;

    @BeforeEach
    void openDisk(@TempDir Path temporaryDirectory) throws IOException {
        root = temporaryDirectory.resolve("new/data");
        disk = runtime.openDisk(root, loop);
    }

    @AfterEach
    void closeRuntime() {
        runtime.close();
        assertThat(errors).isEmpty();
    }

    @Test
    void appliesMutationsInSubmissionOrder() throws IOException {
        disk.writeFile("a/b/file", 0, encodeText("0123456789"), this::recordError);
        disk.truncateFile("a/b/file", 4, this::recordError);
        ByteBuf composite = Unpooled.wrappedBuffer(encodeText("ab"), encodeText("cd"));
        disk.writeFile("a/b/file", 4, composite, this::recordError);
        waitFor(callback -> disk.syncFile("a/b/file", callback));
        assertThat(composite.refCnt()).isZero();
        assertThat(readText("a/b/file", new long[] {6, 0, 2}, new int[] {2, 2, 1}))
                .isEqualTo("cd012");
        assertThat(readText("a/b/file", new long[] {0, 2, 7, 3}, new int[] {1, 4, 1, 2}))
                .isEqualTo("023abd3a");
        assertThat(decodeText(disk.readBlocking("a/b/file", 5, 100))).isEqualTo("bcd");
        assertThat(disk.listDirectory("")).containsExactly("a");
        assertThat(disk.listDirectory("missing")).isEmpty();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("a/b/file"))))
                .isEqualTo("rw-------");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("a"))))
                .isEqualTo("rwx------");
    }

    @Test
    void failsShortReadsAndReadsOfMissingFiles() {
        waitFor(callback -> disk.writeFile("file", 0, encodeText("abc"), callback));
        assertThatThrownBy(() -> readText("file", 4)).hasCauseInstanceOf(EOFException.class);
        assertThatThrownBy(() -> readText("missing", 1)).hasCauseInstanceOf(NoSuchFileException.class);
    }

    @Test
    void readsTheNewContentAfterReplace() throws IOException {
        waitFor(callback -> disk.replaceFile("a/file", encodeText("old"), callback));
        assertThat(readText("a/file", 3)).isEqualTo("old");
        waitFor(callback -> disk.replaceFile("a/file", encodeText("new"), callback));
        assertThat(readText("a/file", 3)).isEqualTo("new");
        assertThat(disk.listDirectory("a")).containsExactly("file");
    }

    @Test
    void overwritesMovedFileInPlace() throws IOException {
        waitFor(callback -> disk.writeDurably("a/old", 0, encodeText("0123"), callback));
        disk.moveFile("a/old", "b/c/new", this::recordError);
        waitFor(callback -> disk.writeDurably("b/c/new", 1, encodeText("ab"), callback));

        assertThat(readText("b/c/new", 4)).isEqualTo("0ab3");
        assertThatThrownBy(() -> readText("a/old", 1)).hasCauseInstanceOf(NoSuchFileException.class);
    }

    @Test
    void ordersDirectoryDeletionWithTheMutationsBelowIt() throws IOException {
        for (int round = 0; round < 20; round++) {
            for (int index = 0; index < 20; index++) {
                disk.writeFile("shards/1/old-" + index, 0, encodeText("old"), this::recordError);
            }
            disk.deletePath("shards/1", this::recordError);
            waitFor(callback -> disk.writeFile("shards/1/new", 0, encodeText("new"), callback));
            assertThat(disk.listDirectory("shards/1")).containsExactly("new");
        }
        waitFor(callback -> disk.deletePath("missing/file", callback));
        await().untilAsserted(() -> assertThat(root.resolve(".trash")).isEmptyDirectory());
    }

    @Test
    void servesMoreFilesThanItKeepsOpen() {
        for (int index = 100; index < 700; index++) {
            String name = Integer.toString(index);
            waitFor(callback -> disk.writeFile(name, 0, encodeText(name), callback));
        }
        for (int index = 100; index < 700; index++) {
            assertThat(readText(Integer.toString(index), 3)).isEqualTo(Integer.toString(index));
        }
    }

    @Test
    void locksTheDirectoryUntilClose() throws IOException {
        try (NettyRuntime second = new NettyRuntime()) {
            assertThatThrownBy(() -> second.openDisk(root, loop)).hasMessageContaining("in use");
            runtime.close();
            assertThat(second.openDisk(root, loop).getFreeBytes()).isPositive();
        }
    }

    @Test
    void refusesPathsOutsideTheDirectory() {
        assertThatThrownBy(() -> disk.getFileSize("../file")).isInstanceOf(IllegalArgumentException.class);
    }

    private void recordError(IOException error) {
        if (error != null) {
            errors.add(error);
        }
    }

    private static void waitFor(Consumer<Disk.Callback> operation) {
        CompletableFuture<IOException> result = new CompletableFuture<>();
        operation.accept(result::complete);
        assertThat(result.join()).isNull();
    }

    private String readText(String path, int length) {
        return readText(path, new long[] {0}, new int[] {length});
    }

    private String readText(String path, long[] positions, int[] lengths) {
        CompletableFuture<String> result = new CompletableFuture<>();
        disk.readRanges(path, positions, lengths, new Disk.ReadCallback() {
            @Override
            public void onData(ByteBuf data) {
                result.complete(decodeText(data));
            }

            @Override
            public void onError(IOException error) {
                result.completeExceptionally(error);
            }
        });
        return result.join();
    }

    private static ByteBuf encodeText(String text) {
        return Unpooled.copiedBuffer(text, UTF_8);
    }

    private static String decodeText(ByteBuf data) {
        String text = data.toString(UTF_8);
        data.release();
        return text;
    }
}
