# `topic produce --input` appended part of a file that had an oversized line

**Found by** a model tester: the first 100 records were appended, and the error named no line.

**Cause.** The checking pass encoded each value, but left its size to the producer.

**Fix.** It checks the size too.

**Test.** `TopicStreamsTest.fileWithAnOversizedLineAppendsNothing`.
