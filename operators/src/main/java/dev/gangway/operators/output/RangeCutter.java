package dev.gangway.operators.output;

import dev.gangway.protocol.log.OutputPosition;
import java.util.List;

/** Cuts a range that the log already has in part, or that is too large for one append. Both are rare. */
public interface RangeCutter {
    /**
     * Returns the part of {@code range} from {@code position} on, as ranges of about {@code maxBytes} at most.
     *
     * @param position not before the range's start
     */
    List<BatchRange> cutRange(BatchRange range, OutputPosition position, int maxBytes);
}
