"""Usage: apply_corrections.py MANUAL_FILE RECORDS_FILE

Runs the code of the manual's section "Applying corrections" on records, and prints the current rows.
Each line of the input and of the output is a JSON array of a topic, a key and a value. The topic of a correction is null.
"""

import json
import re
import sys
from pathlib import Path

section = Path(sys.argv[1]).read_text(encoding="utf-8").split("### Applying corrections")[1]
manual = {"values": {}}
exec(re.search(r"```python\n(.*?)```", section, re.DOTALL)[1], manual)
for line in Path(sys.argv[2]).read_text(encoding="utf-8").splitlines():
    topic, key, value = json.loads(line)
    if topic is None:
        manual["apply_correction"](key, value)
    else:
        manual["apply_row"](topic, key, value)
for ((topic, key, _), _), row in manual["values"].items():
    if row:
        print(json.dumps([topic, key, row]))
