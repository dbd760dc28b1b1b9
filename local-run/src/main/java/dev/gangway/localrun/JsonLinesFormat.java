package dev.gangway.localrun;

/** One JSON object on each line. Blank lines are skipped, and an invalid line becomes an exception row. */
final class JsonLinesFormat implements InputFormat {
    @Override
    public int findLastRowEnd(byte[] text, int end) {
        return ChunkReader.findLastLineBreak(text, 0, end);
    }

    @Override
    public Parser createParser(LocalSource source) {
        return chunk -> {
            int end = chunk.text.getLength();
            byte[] text = chunk.text.getArray();
            long line = chunk.firstLine;
            for (int position = 0; position < end; line++) {
                int lineEnd = Utf8Text.findLineEnd(text, position, end);
                int start = Utf8Text.skipLeadingWhitespace(text, position, lineEnd);
                if (start < lineEnd) {
                    source.acceptRow(line, text, start, Utf8Text.skipTrailingWhitespace(text, start, lineEnd));
                }
                position = Utf8Text.skipLineBreak(text, lineEnd, end);
            }
        };
    }
}
