# A successor did not correct the rows of a former stage

**Cause.** A successor had only the stages of the job file. A late record for a row from before an update got an exception without `not corrected`, and no correction.

**Fix.** The successor inherits each former stage, retired, and computes its changelog from the input that it reads back, as a rebuild does. Such a stage ends at the successor's start
at the latest, so the current definition still writes every row of the new topic. A removed stage's topic gets no successor, and its corrections keep its name.

**Rejected.** Writing the former stage's rows between the successor's start and the update again: it needs a bootstrap in a job without a commit, for rows that the operator has replaced.

**Test.** `FormerStageCorrectionsTest.successorCorrectsTheRowsOfAFormerStage`.
