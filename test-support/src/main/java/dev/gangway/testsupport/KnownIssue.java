package dev.gangway.testsupport;

/** Marks a check as an expected failure, for a bug that README.md lists under "Known issues". */
public final class KnownIssue {
    private KnownIssue() {}

    /** Asserts the promise that the bug breaks. */
    public interface Check {
        void assertPromise() throws Exception;
    }

    /**
     * Passes only if {@code check} throws an {@link AssertionError} whose message contains {@code expectedMessage}. Any
     * other failure is thrown, and a check that passes fails the test.
     */
    public static void expectFailure(String issueId, String expectedMessage, Check check) throws Exception {
        try {
            check.assertPromise();
        } catch (AssertionError error) {
            if (String.valueOf(error.getMessage()).contains(expectedMessage)) {
                return;
            }
            throw error;
        }
        throw new AssertionError(
                "known issue " + issueId + " no longer shows: make this a plain test, and remove it from README.md");
    }

    /** As {@link #expectFailure} if {@code hasTrigger}. Otherwise {@code check} must pass, as the control case. */
    public static void expectFailureIf(boolean hasTrigger, String issueId, String expectedMessage, Check check)
            throws Exception {
        if (hasTrigger) {
            expectFailure(issueId, expectedMessage, check);
        } else {
            check.assertPromise();
        }
    }
}
