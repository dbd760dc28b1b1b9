package dev.gangway.simulation.scenario;

import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Changes the rules of the last window stage of a generated job. */
public final class RuleUpdates {
    private static final WindowRules.Aggregate ADDED_AGGREGATE =
            new WindowRules.Aggregate("added", WindowRules.Function.SUM, "payment.amount", 2, null);

    private RuleUpdates() {}

    /** Half of the changes are to {@code having}. Without {@code namesFields}, the rows keep their fields. */
    public static JobSpec changeRules(JobSpec job, RandomGenerator random, boolean namesFields) {
        List<JobSpec.Window> windows = new ArrayList<>(job.windows());
        JobSpec.Window last = windows.remove(windows.size() - 1);
        WindowRules rules = last.rules();
        Expression where = rules.where();
        Expression having = rules.having();
        List<WindowRules.Aggregate> aggregates = new ArrayList<>(rules.aggregates());
        int choice = random.nextInt(namesFields ? 4 : 3);
        if (choice == 2) {
            where = chooseCondition(random, "payment.amount > %d");
        } else if (choice < 2) {
            boolean selectsEvents = choice == 0 && rules.includedFields().contains("payment.amount");
            having = chooseCondition(
                    random,
                    selectsEvents ? "payment.amount > %d" : last.countFields().get(0) + " <> %d");
        } else if (!aggregates.remove(ADDED_AGGREGATE)) {
            aggregates.add(ADDED_AGGREGATE);
        }
        windows.add(last.replaceRules(new WindowRules(
                rules.extraKeyFields(), where, aggregates, having, rules.includedFields(), rules.computedKeys())));
        return job.replaceStages(job.name(), job.deduplicate(), windows);
    }

    private static @Nullable Expression chooseCondition(RandomGenerator random, String format) {
        int number = random.nextInt(4);
        return number == 0 ? null : ExpressionParser.parseCondition(format.formatted(number));
    }
}
