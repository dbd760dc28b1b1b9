package dev.gangway.operators.format.value;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimeParserTest {
    @Test
    void cachedDaysGiveTheTimesOfTheJdk() {
        TimeParser parser = new TimeParser();
        Random random = new Random(1);
        for (int count = 0; count < 50_000; count++) {
            long timeMs = random.nextLong(-50 * 86_400_000L, 800 * 86_400_000L);
            byte[] text = DateTimeFormatter.ISO_OFFSET_DATE_TIME
                    .format(Instant.ofEpochMilli(timeMs)
                            .atOffset(ZoneOffset.ofTotalSeconds(1800 * random.nextInt(-1, 2))))
                    .getBytes(US_ASCII);
            assertThat(parser.parseTime(text, 0, text.length)).isEqualTo(timeMs);
        }
    }
}
