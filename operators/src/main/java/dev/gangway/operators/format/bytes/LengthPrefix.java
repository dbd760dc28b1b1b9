package dev.gangway.operators.format.bytes;

/**
 * Writes a zigzag varint with the length of the bytes that follow it, before that length is known. It reserves as many
 * bytes as the previous length took, and moves the content if that was wrong. Reusable.
 */
public final class LengthPrefix {
    private int prefixBytes = 1;
    private int contentOffset;

    public void beginContent(ByteWriter output) {
        contentOffset = output.reserveBytes(prefixBytes) + prefixBytes;
    }

    public void endContent(ByteWriter output) {
        int length = output.getLength() - contentOffset;
        if (prefixBytes == 1 && length < 64) {
            output.getArray()[contentOffset - 1] = (byte) (length << 1);
        } else {
            writeLongPrefix(output, length);
        }
    }

    private void writeLongPrefix(ByteWriter output, int length) {
        int prefixOffset = contentOffset - prefixBytes;
        long prefix = Bytes.encodeZigzag(length);
        prefixBytes = Bytes.getVarintSize(prefix);
        if (prefixOffset + prefixBytes != contentOffset) {
            output.reserveBytes(Bytes.MAX_VARINT_BYTES);
            System.arraycopy(output.getArray(), contentOffset, output.getArray(), prefixOffset + prefixBytes, length);
            output.truncate(prefixOffset + prefixBytes + length);
        }
        Bytes.putVarint(output.getArray(), prefixOffset, prefix);
    }
}
