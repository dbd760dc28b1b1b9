package dev.gangway.operators.stage;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.StartCheck;
import dev.gangway.operators.StepCounts;

/**
 * What an executor provides to the operators of one member and attempt.
 *
 * @param router delivers the records of the operator's outgoing edges
 * @param counts receives the late and the duplicate records
 * @param combines whether an edge sums the records of a key before it routes them; it changes no row
 */
public record OperatorContext(RecordRouter router, StepCounts counts, boolean combines, StartCheck startCheck) {
    /** For an executor that reads its input from the beginning. */
    public OperatorContext(RecordRouter router, StepCounts counts, boolean combines) {
        this(router, counts, combines, new StartCheck());
    }
}
