package promisecheck;

import java.nio.file.Path;
import java.util.Random;

/** One run on its own cluster, whose files are in {@code directory}. */
interface Scenario {
    void runChecks(Path directory, int basePort, Random random, Report report) throws Exception;
}
