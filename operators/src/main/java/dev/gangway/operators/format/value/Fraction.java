package dev.gangway.operators.format.value;

import dev.gangway.protocol.job.WindowRules;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An exact rational number, not reduced. Mutable and reused: nothing is allocated while its numerator and its denominator fit
 * a long. The target of an operation may be one of its operands.
 */
public final class Fraction {
    /** The result of an integer operation that overflows, and of any operation on that. */
    public static final long OVERFLOW = Long.MIN_VALUE;

    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> power * 10)
            .limit(WindowRules.MAX_SCALE + 1)
            .toArray();

    private record Large(BigInteger numerator, BigInteger denominator) {}

    /** Both are {@link #OVERFLOW} exactly if {@link #large} has the value. A denominator is positive. */
    private long numerator;

    private long denominator = 1;
    private @Nullable Large large;

    /** The value is {@code unscaled / 10^scale}. */
    public void setDecimal(long unscaled, int scale) {
        if (!trySetRatio(unscaled, getPowerOfTen(scale))) {
            setDecimal(BigDecimal.valueOf(unscaled, scale));
        }
    }

    public void setDecimal(BigDecimal number) {
        BigDecimal plain = number.setScale(Math.max(0, number.scale()));
        setRatio(plain.unscaledValue(), BigInteger.TEN.pow(plain.scale()));
    }

    /** Requires a positive {@code newDenominator}. */
    public void setRatio(BigInteger newNumerator, BigInteger newDenominator) {
        if (!trySetRatio(narrowInteger(newNumerator), narrowInteger(newDenominator))) {
            numerator = OVERFLOW;
            denominator = OVERFLOW;
            large = new Large(newNumerator, newDenominator);
        }
    }

    /** Changes nothing and returns false if an argument is {@link #OVERFLOW}. */
    public boolean trySetRatio(long newNumerator, long newDenominator) {
        if (newNumerator == OVERFLOW || newDenominator == OVERFLOW) {
            return false;
        }
        numerator = newNumerator;
        denominator = newDenominator;
        large = null;
        return true;
    }

    public static long getPowerOfTen(int exponent) {
        return exponent >= 0 && exponent < POWERS_OF_TEN.length ? POWERS_OF_TEN[exponent] : OVERFLOW;
    }

    public static long multiplyLongs(long first, long second) {
        long product = first * second;
        boolean fits = Math.multiplyHigh(first, second) == product >> (Long.SIZE - 1);
        return fits && first != OVERFLOW && second != OVERFLOW ? product : OVERFLOW;
    }

    private static long addLongs(long first, long second) {
        long sum = first + second;
        return ((first ^ sum) & (second ^ sum)) >= 0 && first != OVERFLOW && second != OVERFLOW ? sum : OVERFLOW;
    }

    private static long narrowInteger(BigInteger integer) {
        return integer.bitLength() < Long.SIZE ? integer.longValue() : OVERFLOW;
    }

    private BigInteger getNumerator() {
        return large == null ? BigInteger.valueOf(numerator) : large.numerator;
    }

    private BigInteger getDenominator() {
        return large == null ? BigInteger.valueOf(denominator) : large.denominator;
    }

    public int getSign() {
        return large == null ? Long.signum(numerator) : large.numerator.signum();
    }

    /** The number times {@code 10^scale}, or {@link #OVERFLOW} if that is no integer within 63 bits. */
    public long toUnscaled(int scale) {
        long power = getPowerOfTen(scale);
        if (denominator == power && large == null) {
            return numerator;
        }
        long product = multiplyLongs(numerator, power);
        if (product != OVERFLOW) {
            return product % denominator == 0 ? product / denominator : OVERFLOW;
        }
        BigInteger unscaled = findUnscaled(scale);
        return unscaled == null ? OVERFLOW : narrowInteger(unscaled);
    }

    /** The number times {@code 10^scale}, or null if that is no integer. */
    public @Nullable BigInteger findUnscaled(int scale) {
        BigInteger[] division =
                getNumerator().multiply(BigInteger.TEN.pow(scale)).divideAndRemainder(getDenominator());
        return division[1].signum() == 0 ? division[0] : null;
    }

    public int compareWith(Fraction other) {
        if (large != null || other.large != null) {
            return getNumerator()
                    .multiply(other.getDenominator())
                    .compareTo(other.getNumerator().multiply(getDenominator()));
        }
        int order = Long.compare(
                Math.multiplyHigh(numerator, other.denominator), Math.multiplyHigh(other.numerator, denominator));
        return order != 0 ? order : Long.compareUnsigned(numerator * other.denominator, other.numerator * denominator);
    }

    /** Sets this to {@code first + sign * second}, where {@code sign} is 1 or -1. */
    public void setSum(Fraction first, int sign, Fraction second) {
        boolean isAligned = first.denominator == second.denominator;
        long firstFactor = isAligned ? 1 : second.denominator;
        long secondFactor = isAligned ? sign : multiplyLongs(sign, first.denominator);
        if (!trySetRatio(
                addLongs(multiplyLongs(first.numerator, firstFactor), multiplyLongs(second.numerator, secondFactor)),
                multiplyLongs(first.denominator, firstFactor))) {
            BigInteger left = first.getNumerator().multiply(second.getDenominator());
            BigInteger right = second.getNumerator().multiply(first.getDenominator());
            setRatio(
                    sign > 0 ? left.add(right) : left.subtract(right),
                    first.getDenominator().multiply(second.getDenominator()));
        }
    }

    public void setProduct(Fraction first, Fraction second) {
        if (!trySetRatio(
                multiplyLongs(first.numerator, second.numerator),
                multiplyLongs(first.denominator, second.denominator))) {
            setRatio(
                    first.getNumerator().multiply(second.getNumerator()),
                    first.getDenominator().multiply(second.getDenominator()));
        }
    }

    /** Requires a {@code divisor} other than 0. */
    public void setQuotient(Fraction dividend, Fraction divisor) {
        int sign = divisor.getSign();
        if (!trySetRatio(
                multiplyLongs(dividend.numerator, multiplyLongs(divisor.denominator, sign)),
                multiplyLongs(dividend.denominator, Math.abs(divisor.numerator)))) {
            BigInteger product = dividend.getNumerator().multiply(divisor.getDenominator());
            setRatio(
                    sign > 0 ? product : product.negate(),
                    dividend.getDenominator().multiply(divisor.getNumerator().abs()));
        }
    }

    /** The remainder has the sign of {@code dividend}, as in SQL. Requires a {@code divisor} other than 0. */
    public void setRemainder(Fraction dividend, Fraction divisor) {
        long left = multiplyLongs(dividend.numerator, divisor.denominator);
        long right = multiplyLongs(divisor.numerator, dividend.denominator);
        if (left == OVERFLOW
                || right == OVERFLOW
                || !trySetRatio(left % right, multiplyLongs(dividend.denominator, divisor.denominator))) {
            setRatio(
                    dividend.getNumerator()
                            .multiply(divisor.getDenominator())
                            .remainder(divisor.getNumerator().multiply(dividend.getDenominator())),
                    dividend.getDenominator().multiply(divisor.getDenominator()));
        }
    }

    public void setMagnitude(Fraction number) {
        if (!trySetRatio(Math.abs(number.numerator), number.denominator)) {
            setRatio(number.getNumerator().abs(), number.getDenominator());
        }
    }

    public void setFloor(Fraction number) {
        if (number.large == null) {
            setDecimal(Math.floorDiv(number.numerator, number.denominator), 0);
        } else {
            setDecimal(number.toDecimal(0, RoundingMode.FLOOR));
        }
    }

    /** Rounds to {@code scale} decimal places, and a half away from zero. */
    public void setRounded(Fraction number, int scale) {
        long product = multiplyLongs(number.numerator, getPowerOfTen(scale));
        if (product == OVERFLOW) {
            setDecimal(number.toDecimal(scale, RoundingMode.HALF_UP));
            return;
        }
        long remainder = Math.abs(product % number.denominator);
        setDecimal(
                product / number.denominator + (remainder >= number.denominator - remainder ? Long.signum(product) : 0),
                scale);
    }

    private BigDecimal toDecimal(int scale, RoundingMode rounding) {
        return new BigDecimal(getNumerator()).divide(new BigDecimal(getDenominator()), scale, rounding);
    }
}
