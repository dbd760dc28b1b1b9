package dev.gangway.protocol.job;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** The part of an error message that helps with a misspelled name. */
final class NameSuggestions {
    private NameSuggestions() {}

    /** Suggests the nearest of {@code validNames} if one is near, and lists them all otherwise. */
    static String suggestName(String name, List<String> validNames) {
        return validNames.stream()
                .filter(valid -> computeDistance(name, valid) <= Math.max(2, valid.length() / 3))
                .min(Comparator.comparingInt(valid -> computeDistance(name, valid)))
                .map(valid -> "did you mean '" + valid + "'?")
                .orElse("expected one of: " + String.join(", ", validNames));
    }

    private static int computeDistance(String left, String right) {
        return LevenshteinDistance.getDefaultInstance()
                .apply(left.toLowerCase(Locale.ROOT), right.toLowerCase(Locale.ROOT));
    }
}
