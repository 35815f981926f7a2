"""The open bugs and missed goals that the guides list. Run from the repository's root."""

import re
from pathlib import Path

ID = r"[A-Z]{1,2}\d+"
LISTS = {"README.md": "## Known issues", "docs/performance.md": "## Missed goals"}


def open_ids() -> set[str]:
    sections = (Path(file).read_text().split(heading)[1].split("\n## ")[0] for file, heading in LISTS.items())
    return set(re.findall(ID, " ".join(re.findall(r"^- \[([^]]+)\]", "\n".join(sections), re.M))))
