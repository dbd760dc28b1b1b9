package dev.gangway.peers;

import java.nio.ByteBuffer;

/** One datum of examples/authorization.avsc. */
public record Authorization(long idHigh, long idLow, long cardId, long merchantId, long amountCents, long eventTime) {
    public static final int ID_LENGTH = 16;

    public static Authorization decodeAvro(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new Authorization(buffer.getLong(), buffer.getLong(), AvroLongs.readLong(buffer),
                AvroLongs.readLong(buffer), AvroLongs.readLong(buffer), AvroLongs.readLong(buffer));
    }
}
