package dev.gangway.runtime;

import java.util.List;
import java.util.Set;

/**
 * What a peer's certificate permits. A pattern is a name, or a prefix followed by {@code *}.
 *
 * @param roles includes {@code PRODUCE} and {@code CONSUME} if they apply to any topic
 */
public record Permissions(
        Set<Role> roles,
        List<String> produceTopicPatterns,
        List<String> consumeTopicPatterns,
        List<String> groupPatterns) {
    public static final String WILDCARD = "*";
    /** Those of a node, and of every peer without TLS. */
    public static final Permissions ALL =
            new Permissions(Set.of(Role.values()), List.of(WILDCARD), List.of(WILDCARD), List.of(WILDCARD));

    public boolean hasRole(Role role) {
        return roles.contains(role);
    }

    public boolean canProduce(String topicName) {
        return matchesAny(produceTopicPatterns, topicName);
    }

    /** A successor's topic has the readers of the original topic, and those that name it exactly. */
    public boolean canConsume(String topicName) {
        return matchesAny(consumeTopicPatterns, SuccessorNames.removeSuffix(topicName))
                || consumeTopicPatterns.contains(topicName);
    }

    public boolean canUseGroup(String groupId) {
        return hasRole(Role.CONSUME) && matchesAny(groupPatterns, groupId);
    }

    private static boolean matchesAny(List<String> patterns, String name) {
        for (String pattern : patterns) {
            if (pattern.endsWith(WILDCARD)
                    ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : name.equals(pattern)) {
                return true;
            }
        }
        return false;
    }
}
