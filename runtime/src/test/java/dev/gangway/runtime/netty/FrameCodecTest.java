package dev.gangway.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FrameCodecTest {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);

    @Property(tries = 100, seed = "1")
    void decodesWhatWasEncodedHoweverTheStreamIsSplit(@ForAll long seed) {
        Random random = new Random(seed);
        FrameEncoder encoder = new FrameEncoder(allocator);
        List<byte[]> expected = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            expected.add(new byte[random.nextInt(1 << random.nextInt(19))]);
            random.nextBytes(expected.get(index));
            encoder.addFrame(allocator.directBuffer().writeBytes(expected.get(index)));
        }
        ByteBuf stream = Unpooled.wrappedBuffer(encoder.drainBuffers().toArray(ByteBuf[]::new));
        FrameDecoder decoder = new FrameDecoder(allocator, Network.MAX_FRAME_BYTES, capacity -> {});
        List<byte[]> actual = new ArrayList<>();
        while (stream.isReadable()) {
            ByteBuf target = random.nextBoolean() ? decoder.retainReadTarget() : null;
            ByteBuf input = target == null ? allocator.directBuffer(1 << 16) : target;
            int limit = Math.min(stream.readableBytes(), input.writableBytes());
            input.writeBytes(stream, Math.min(limit, 1 + random.nextInt(1 << random.nextInt(18))));
            decoder.decodeFrames(input, frame -> {
                actual.add(ByteBufUtil.getBytes(frame));
                frame.release();
            });
        }
        stream.release();
        assertThat(actual).containsExactlyElementsOf(expected);
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Example
    void allocatesForTheBytesReceivedNotForTheLengthPrefix() {
        FrameDecoder decoder = new FrameDecoder(allocator, Network.MAX_FRAME_BYTES, capacity -> {});
        decoder.decodeFrames(Unpooled.buffer().writeInt(Network.MAX_FRAME_BYTES).writeZero(10), ByteBuf::release);
        assertThat(allocator.metric().usedDirectMemory()).isEqualTo(FrameDecoder.MIN_CAPACITY_BYTES);
        decoder.releaseBuffers();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }
}
