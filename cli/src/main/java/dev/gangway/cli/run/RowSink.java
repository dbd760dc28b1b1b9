package dev.gangway.cli.run;

import java.io.IOException;

/** Receives the rows of an input file. Lines count from 1. */
interface RowSink {
    /** {@code json} is the text of what should be one JSON object. */
    void acceptRow(long line, String json) throws IOException;

    /** Throws {@link InputFileException} for the first row that was invalid, if there was one. */
    void requireValidRows();
}
