package dev.gangway.protocol.cluster;

import dev.gangway.protocol.log.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * The extent of the loss that an approval has reported for one shard. Any further loss needs another approval.
 *
 * @param endPosition a leader may continue from a log that ends here or later; null if the approval covers no lost end
 * @param segmentsEndPosition a leader may drop the lost segments up to this position, with all older ones; 0 for none
 */
public record AcceptedLoss(@Nullable LogPosition endPosition, long segmentsEndPosition) {}
