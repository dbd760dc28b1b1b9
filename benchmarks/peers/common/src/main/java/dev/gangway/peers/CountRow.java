package dev.gangway.peers;

/** One row of card-counts or merchant-counts. */
public record CountRow(long key, long windowEnd, long count10s, long count60s) {
    public byte[] encodeAvro() {
        return AvroLongs.encodeLongs(key, windowEnd, count10s, count60s);
    }
}
