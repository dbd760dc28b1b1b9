package dev.gangway.verifier.load;

/**
 * Ranks from 1 to {@code rankCount}, in constant time and memory. Rank k has the mass of x^-exponent between k - 0.5
 * and k + 0.5. That exceeds the discrete Zipf mass by 8% for rank 1 at exponent 0.9, and by under 2% for other ranks.
 */
final class ZipfDistribution {
    private final long rankCount;
    private final double inversePower;
    private final double lowerIntegral;
    private final double integralRange;

    ZipfDistribution(long rankCount, double exponent) {
        this.rankCount = rankCount;
        // The integral is a logarithm at exponent 1, which a tiny power approximates.
        double power = exponent == 1 ? 1e-6 : 1 - exponent;
        inversePower = 1 / power;
        lowerIntegral = Math.pow(0.5, power);
        integralRange = Math.pow(rankCount + 0.5, power) - lowerIntegral;
    }

    long computeRank(double uniform) {
        long rank = Math.round(Math.pow(lowerIntegral + uniform * integralRange, inversePower));
        return Math.min(Math.max(rank, 1), rankCount);
    }
}
