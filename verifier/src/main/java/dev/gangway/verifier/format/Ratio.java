package dev.gangway.verifier.format;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** The exact result of arithmetic. {@code divisor} is positive. */
public record Ratio(BigDecimal dividend, BigDecimal divisor) {
    /** Returns null unless {@code value} is a ratio, a number or the text of one. */
    public static @Nullable Ratio readRatio(@Nullable Object value) {
        BigDecimal number = Scalars.readNumber(value);
        return number != null ? new Ratio(number, BigDecimal.ONE) : value instanceof Ratio ratio ? ratio : null;
    }

    public int getSign() {
        return dividend.signum();
    }

    public Ratio addRatio(Ratio other) {
        return new Ratio(
                dividend.multiply(other.divisor).add(other.dividend.multiply(divisor)),
                divisor.multiply(other.divisor));
    }

    public Ratio subtractRatio(Ratio other) {
        return addRatio(new Ratio(other.dividend.negate(), other.divisor));
    }

    public Ratio multiplyBy(Ratio other) {
        return new Ratio(dividend.multiply(other.dividend), divisor.multiply(other.divisor));
    }

    public Ratio divideBy(Ratio other) {
        return multiplyBy(
                new Ratio(other.getSign() < 0 ? other.divisor.negate() : other.divisor, other.dividend.abs()));
    }

    public BigDecimal roundTo(int scale, RoundingMode rounding) {
        return dividend.divide(divisor, scale, rounding);
    }

    /** Returns null if the value has more than {@code scale} decimal places. */
    public @Nullable BigDecimal findDecimal(int scale) {
        BigDecimal decimal = roundTo(scale, RoundingMode.DOWN);
        return decimal.multiply(divisor).compareTo(dividend) == 0 ? decimal : null;
    }
}
