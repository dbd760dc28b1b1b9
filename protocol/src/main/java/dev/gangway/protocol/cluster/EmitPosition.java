package dev.gangway.protocol.cluster;

/** A window key group whose rows are written only up to {@code window_end <= emittedThrough}, behind the watermark. */
public record EmitPosition(int stageId, int keyGroup, long emittedThrough) {}
