# `job run` accepted a CSV row with too few cells

**Found by** a model tester. A truncated last line, or a row that lacks a cell in its middle, was counted with a wrong key or value and exit code 0.

**Cause.** Only a row with too many cells was refused. Missing cells counted as absent values.

**Fix.** The run ends with the line and both counts, unless the missing columns have no name, as after a header's trailing delimiter.

**Cost.** A file whose exporter omits empty cells at the end of a row is refused too. It cannot be told from a truncated one.

**Test.** The case `time,user,note` of `RunCommandTest`.
