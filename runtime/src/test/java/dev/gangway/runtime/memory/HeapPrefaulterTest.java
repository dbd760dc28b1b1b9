package dev.gangway.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class HeapPrefaulterTest {
    private static final List<String> MAPPINGS = List.of(
            "c0000000-ffe00000 rw-p 00000000 00:00 0 ",
            "ffe00000-ffe75000 rw-p 00c76000 fe:00 4711                               /opt/a b/classes.jsa",
            "7f0000000000-7f0100000000 ---p 00000000 00:00 0 ",
            "7f0100000000-7f0200000000 rw-p 00000000 fe:00 4712                       /data/file",
            "7f0300000000-7f0300400000 rw-p 00000000 00:00 0 ",
            "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0                  [vsyscall]");

    @Test
    void findsTheLargestAnonymousWritableMapping() {
        assertThat(HeapPrefaulter.findHeapMapping(MAPPINGS, 1L << 30))
                .contains(new HeapPrefaulter.Mapping(0xc0000000L, 0x3fe00000L));
    }

    @Test
    void findsNothingIfMostOfTheHeapIsNotCommitted() {
        assertThat(HeapPrefaulter.findHeapMapping(MAPPINGS, 8L << 30)).isEmpty();
    }
}
