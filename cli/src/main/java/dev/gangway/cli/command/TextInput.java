package dev.gangway.cli.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.LineNumberReader;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Opens a user's data file: UTF-8, or UTF-16 with a byte order mark, and optionally gzip. */
public final class TextInput {
    private static final int MAGIC_BYTES = 8;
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

    /** Throws a usage error that names the format if {@code stream} has a known one that is not text. */
    public static LineNumberReader openReader(InputStream stream, String name) throws IOException {
        InputStream input = new BufferedInputStream(stream);
        input.mark(MAGIC_BYTES);
        String magic = new String(input.readNBytes(MAGIC_BYTES), ISO_8859_1);
        input.reset();
        if (magic.startsWith(GZIP_MAGIC)) {
            return openReader(new GZIPInputStream(input), name);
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
        return new LineNumberReader(new UnicodeReader(input));
    }
}
