package dev.gangway.protocol.admin;

import java.util.Map;

/**
 * What a worker's lookup server has returned since the worker started.
 *
 * @param answers the answered keys
 * @param errors the failed requests, by their kind in lower case
 */
public record LookupCounts(long answers, Map<String, Long> errors) {}
