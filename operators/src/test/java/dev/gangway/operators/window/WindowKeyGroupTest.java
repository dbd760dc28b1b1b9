package dev.gangway.operators.window;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.Key;
import dev.gangway.operators.pipeline.Jobs;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import org.junit.jupiter.api.Test;

class WindowKeyGroupTest {
    @Test
    void countsExceed32Bits() {
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 10, 10L, 20L);
        WindowKeyGroup group = new WindowKeyGroup(Jobs.createJob(1, 10, window), window, 0, Watermarks.MIN);
        Key key = new Key().setLong(7);
        long increment = (3_000_000_000L - 1) << 1;
        ChangelogWriter writer = new ChangelogWriter();
        writer.start((keyGroup, batch, offset, length) -> group.applyChangelog(batch, offset, length), 0);
        writer.appendEntry(0, increment, key.getBytes(), 0, key.getLength());
        writer.appendEntry(10, increment, key.getBytes(), 0, key.getLength());
        writer.finish();

        StringBuilder rows = new StringBuilder();
        group.emit(20, 100, (keyGroup, batch, offset, length) -> rows.append(new String(batch, offset, length, UTF_8)));
        assertThat(rows).contains("{\"key\":7,\"window_end\":20,\"c0\":3000000000,\"c1\":6000000000}");
    }
}
