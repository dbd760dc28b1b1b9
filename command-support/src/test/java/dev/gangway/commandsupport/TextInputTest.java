package dev.gangway.commandsupport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class TextInputTest {
    /** A sequence of streams has no bytes available between two of them, like a pipe whose writer is slow. */
    @Test
    void readsEveryGzipMemberOfAPipe() throws IOException {
        InputStream pipe = new SequenceInputStream(compressText("first\n"), compressText("second\n"));
        assertThat(TextInput.openReader(pipe, "the input").lines()).containsExactly("first", "second");
    }

    private static InputStream compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream gzip = new GZIPOutputStream(bytes)) {
            gzip.write(text.getBytes(UTF_8));
        }
        return new ByteArrayInputStream(bytes.toByteArray());
    }
}
