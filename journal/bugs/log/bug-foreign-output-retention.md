# A job could set the retention of any topic

**Found by** a model tester, from reading, and reproduced in a coordinator's test.

**Cause.** A job file can state a retention only beside an output, but the HTTP API takes `output_retentions` as a list with topic names. Nothing checked them, so a specification that was copied from another job shortened that job's topics.

**Fix.** A submission or update that names another topic there is refused.

**Test.** `TopicCommandsTest.jobSetsNoRetentionOfAnotherTopic` fails without the fix.
