package dev.gangway.protocol.admin;

import java.util.List;

/**
 * What an update of a job would do.
 *
 * @param changes one sentence for each; empty if the update changes nothing
 */
public record UpdatePlan(String name, List<String> changes) {}
