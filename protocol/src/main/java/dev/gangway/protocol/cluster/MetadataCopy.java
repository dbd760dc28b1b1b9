package dev.gangway.protocol.cluster;

/**
 * What a log node stores of the coordinators' metadata, and presents when it registers.
 *
 * @param firstPosition of the first assignment that this data directory received
 * @param position of the newest assignment
 * @param topology of the newest assignment. A directory of a release before 0.3.0 knows only its id and version
 */
public record MetadataCopy(MetadataPosition firstPosition, MetadataPosition position, LogTopology topology) {}
