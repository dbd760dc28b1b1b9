package dev.gangway.runtime;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Names a job's successor and its topics: the original name, and a suffix that replaces any earlier one. {@link
 * Permissions} relies on that to give a new topic the readers of the original.
 */
public final class SuccessorNames {
    /** It does not count towards the length limit of a name. */
    public static final String SUFFIX_PATTERN = "\\.successor-[1-9][0-9]{0,8}";

    private static final String SEPARATOR = ".successor-";
    private static final Pattern SUFFIX = Pattern.compile("(?<=.)" + SUFFIX_PATTERN + "$");

    private SuccessorNames() {}

    public static String removeSuffix(String name) {
        return name.contains(SEPARATOR) ? SUFFIX.matcher(name).replaceFirst("") : name;
    }

    /** The number in the suffix of {@code name}, or 0. */
    public static int readNumber(String name) {
        int suffixStart = removeSuffix(name).length();
        return suffixStart == name.length() ? 0 : Integer.parseInt(name.substring(suffixStart + SEPARATOR.length()));
    }

    /** The first name for a successor of {@code name} that has at least {@code minNumber}, and is not in use. */
    public static String findUnusedName(String name, int minNumber, Predicate<String> isInUse) {
        for (int number = minNumber; ; number++) {
            String candidate = removeSuffix(name) + SEPARATOR + number;
            if (!isInUse.test(candidate)) {
                return candidate;
            }
        }
    }
}
