# Two jobs appended different fields at one position

**Found by** reading the code. One job was submitted with the topic's fields and `terminal`, and another with them and `store`. Both were accepted, so one of them read the other's field.

**Cause.** A submission was compared only with the topic's schema, which it does not extend.

**Fix.** It is also compared with each earlier job whose schema extends the topic's. An ended job counts too, since its producers' records remain. `topic alter --schema` decides which is right.

**Rejected.** If a submission extended the topic, a mistaken or withdrawn job would change the other readers for good.

**Test.** `SchemaChangeTest.refusesASubmissionThatAppendsAnotherFieldAtTheSamePosition`.
