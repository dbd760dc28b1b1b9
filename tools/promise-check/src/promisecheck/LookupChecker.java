package promisecheck;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import promisecheck.Classifier.ClassifiedRecord;
import promisecheck.Codec.CountRow;
import promisecheck.LookupRecorder.Answer;

/** Compares each recorded answer with the window's definition at its {@code window_end}. */
record LookupChecker(Workload workload, List<Answer> answers, Report report) {
    void checkAnswers(List<ClassifiedRecord> canonical) {
        for (Workload.Window window : workload.windows()) {
            Map<String, List<ClassifiedRecord>> recordsByKey = ResultChecker.groupByKey(window, canonical);
            answers.stream()
                    .filter(answer -> answer.window().equals(window))
                    .collect(Collectors.groupingBy(answer -> answer.row().key()))
                    .forEach((key, keyAnswers) -> checkKey(window, key, recordsByKey.getOrDefault(key, List.of()), keyAnswers));
        }
    }

    private static List<CountRow> computeAnswers(Workload.Window window, String key, List<ClassifiedRecord> records, Set<Long> windowEnds) {
        return window.rules() == null
                ? ResultChecker.computeCountRows(window, key, records, windowEnds)
                : window.rules().computeRows(window, key, records, windowEnds, true);
    }

    private void checkKey(Workload.Window window, String key, List<ClassifiedRecord> records, List<Answer> keyAnswers) {
        Set<Long> windowEnds = keyAnswers.stream().map(answer -> answer.row().windowEnd()).collect(Collectors.toCollection(TreeSet::new));
        Set<CountRow> expectedRows = new HashSet<>(computeAnswers(window, key, records, windowEnds));
        for (Answer answer : keyAnswers) {
            long windowEnd = answer.row().windowEnd();
            report.checkPromise(
                    "a lookup equals the recount at its window_end",
                    expectedRows.contains(answer.row()),
                    () -> answer + ", expected " + computeAnswers(window, key, records, Set.of(windowEnd)));
            report.checkPromise(
                    "a lookup's window_end is a multiple of the slide, and follows its watermark",
                    windowEnd % window.slideMs() == 0 && answer.receiveTime() >= windowEnd + workload.outOfOrdernessMs(),
                    answer::toString);
        }
    }
}
