package dev.gangway.worker.task;

/** The end of an epoch, with the job's watermark in it. */
record Barrier(long epoch, long watermark) {}
