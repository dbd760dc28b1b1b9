package dev.gangway.commandsupport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/** Opens a user's data file: UTF-8, or UTF-16 with a byte order mark, and optionally gzip. */
public final class TextInput {
    private static final int MAGIC_BYTES = 8;
    private static final String UTF_8_BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";
    private static final String GZIP_MAGIC = "\u001f\u008b";
    private static final Map<String, String> FORMATS_BY_MAGIC = Map.of(
            "PK\u0003\u0004", "a zip archive or an Excel workbook",
            "\u00d0\u00cf\u0011\u00e0", "an Excel 97 workbook",
            "(\u00b5/\u00fd", "zstd data",
            "BZh91AY&", "bzip2 data",
            "\u00fd7zXZ", "xz data",
            "\u0004\"M\u0018", "LZ4 data",
            "7z\u00bc\u00af", "a 7z archive",
            "Obj\u0001", "an Avro container file",
            "PAR1\u0015", "a Parquet file",
            "\u00ff\u00fe\0\0", "UTF-32 text");

    private TextInput() {}

    /** Opens a regular file or a pipe. */
    public static InputStream openFile(Path file) throws IOException {
        // The stream of Files.newInputStream cannot read a pipe, but its exceptions name the cause.
        file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
        return new FileInputStream(file.toFile());
    }

    /** Like {@link #openUtf8Stream}. A read throws {@link java.nio.charset.CharacterCodingException} for invalid text. */
    public static LineNumberReader openReader(InputStream stream, String name) throws IOException {
        return new LineNumberReader(new InputStreamReader(openUtf8Stream(stream, name), UTF_8.newDecoder()));
    }

    /**
     * Returns the text without its byte order mark. UTF-8 is not validated. Throws a usage error that names the format if
     * {@code stream} has a known one that is not text.
     */
    public static InputStream openUtf8Stream(InputStream stream, String name) throws IOException {
        InputStream input = new BufferedInputStream(stream);
        input.mark(MAGIC_BYTES);
        String magic = new String(input.readNBytes(MAGIC_BYTES), ISO_8859_1);
        input.reset();
        if (magic.startsWith(GZIP_MAGIC)) {
            return openUtf8Stream(openGzipStream(input), name);
        }
        FORMATS_BY_MAGIC.forEach((prefix, format) -> {
            if (magic.startsWith(prefix)) {
                throw CommandException.createUsageError(
                        name + " is " + format + "; decompress or export it as UTF-8 text (gzip is read directly)");
            }
        });
        if (magic.matches("(?s)([^\0]\0){4}|(\0[^\0]){4}")) {
            throw CommandException.createUsageError(name + " is UTF-16 without a byte order mark; save it as UTF-8");
        }
        if (magic.startsWith("\u00ff\u00fe") || magic.startsWith("\u00fe\u00ff")) {
            return ReaderInputStream.builder()
                    .setReader(new InputStreamReader(input, StandardCharsets.UTF_16.newDecoder()))
                    .setCharset(UTF_8)
                    .get();
        }
        input.skipNBytes(magic.startsWith(UTF_8_BYTE_ORDER_MARK) ? UTF_8_BYTE_ORDER_MARK.length() : 0);
        return input;
    }

    /** Its reads throw {@link ZipException}. The JDK's stream would end silently at a damaged member after the first. */
    private static InputStream openGzipStream(InputStream input) throws IOException {
        try {
            return new ProxyInputStream(GzipCompressorInputStream.builder()
                    .setInputStream(input)
                    .setDecompressConcatenated(true)
                    .get()) {
                @Override
                protected void handleIOException(IOException error) throws ZipException {
                    throw createGzipError(error);
                }
            };
        } catch (IOException error) {
            throw createGzipError(error);
        }
    }

    private static ZipException createGzipError(IOException cause) {
        return (ZipException) new ZipException("the gzip data is damaged or truncated").initCause(cause);
    }
}
