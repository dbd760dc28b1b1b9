package dev.gangway.protocol.job;

import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;

/**
 * A backfill's continuation starts its watermark at {@code toMs}, where a job that was live all along may be at {@code fromMs}.
 * So a record with the effective time {@code toMs} has the limits of expiry and lateness of {@code fromMs}.
 */
@Since(VersionRange.VERSION_8)
public record WatermarkJump(long fromMs, long toMs) {}
