# A new topic got the corrections of a deleted one with its name

- **Found by** a model tester, from the code.
- **Cause:** a correction names its topic, and a former stage corrects for `max_lateness`, also if its topic is deleted and an update adds the name with another key.
- **Fix:** that update drops the former stages and definitions of the name. A deletion alone does not, since consumers may still have the rows.
- **Test:** `DiscardedStateTest.newTopicGetsNoCorrectionOfADeletedOneWithItsName`.
