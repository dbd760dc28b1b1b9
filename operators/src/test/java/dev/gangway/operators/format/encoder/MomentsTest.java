package dev.gangway.operators.format.encoder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules.Function;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MomentsTest {
    private final RowResults results = new RowResults(new RowLayout(
            List.of(),
            List.of(
                    new RowLayout.Result("mean", Function.AVG, 0, false),
                    new RowLayout.Result("spread", Function.STDDEV, 0, false)),
            List.of()));

    @Test
    void rowIsRoundedButAComparisonIsNot() {
        // Eight zeros and a one have the average 1/9 and the deviation 1/3.
        setMoments(9, 1, 1);

        assertThat(results.lowWords).containsExactly(1111, 3333);
        assertThat(compareResult(0, BigInteger.ONE, BigInteger.valueOf(9))).isZero();
        assertThat(compareResult(1, BigInteger.ONE, BigInteger.valueOf(3))).isZero();
    }

    @Test
    void irrationalDeviationLiesBetweenItsClosestFractions() {
        // 0 and 2 have the deviation sqrt(2), whose convergents are alternately below and above it.
        setMoments(2, 2, 4);
        BigInteger numerator = BigInteger.ONE;
        BigInteger denominator = BigInteger.ONE;
        for (int expectedOrder = 1; denominator.bitLength() < Long.SIZE; expectedOrder = -expectedOrder) {
            assertThat(compareResult(1, numerator, denominator)).isEqualTo(expectedOrder);
            denominator = denominator.add(numerator);
            numerator = denominator.add(denominator).subtract(numerator);
        }
    }

    @Test
    void deviationIsRoundedAsItsExactValueIs() {
        Random random = new Random(1);
        for (int run = 0; run < 2_000; run++) {
            long value = random.nextLong(1L << random.nextInt(1, 31));
            setMoments(2, value, value * value);

            // The deviation of 0 and the value is value / sqrt(2).
            long doubled = BigInteger.valueOf(value)
                    .pow(2)
                    .multiply(BigInteger.valueOf(200_000_000))
                    .sqrt()
                    .longValue();
            assertThat(results.lowWords[1]).isEqualTo((doubled + 1) / 2);
        }
    }

    private void setMoments(long count, long sum, long squareSum) {
        long[] words = {count, sum, 0, squareSum, 0, 0};
        results.setMoments(0, words, 0, false);
        results.setMoments(1, words, 0, true);
    }

    private int compareResult(int index, BigInteger numerator, BigInteger denominator) {
        FieldValue result = new FieldValue();
        results.copyResult(index, result);
        FieldValue other = new FieldValue();
        other.prepareNumber().setRatio(numerator, denominator);
        return result.getNumber().compareWith(other.getNumber());
    }
}
