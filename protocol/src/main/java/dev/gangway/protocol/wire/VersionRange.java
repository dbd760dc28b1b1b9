package dev.gangway.protocol.wire;

/** The cluster versions in which a release can work. Registrations carry it, so its fields never change. */
public record VersionRange(int min, int max) {
    /** The version of release 0.6.0, and of the data that earlier ones stored. */
    public static final int FIRST_VERSION = 7;

    /** The version of release 0.7.0. */
    public static final int VERSION_8 = 8;

    public static final VersionRange SUPPORTED = new VersionRange(FIRST_VERSION, VERSION_8);

    public boolean contains(int version) {
        return min <= version && version <= max;
    }

    /** Why a release with this range cannot work in a cluster with {@code clusterVersion}. */
    public String describeMismatch(int clusterVersion) {
        return "its release supports the cluster versions " + min + " to " + max + ", but the cluster has version="
                + clusterVersion
                + (clusterVersion > max
                        ? "; install the release of the other nodes"
                        : "; run `cluster finalize-upgrade` with the previous release first");
    }
}
