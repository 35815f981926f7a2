"""The bugs that README.md lists as open. Run from the repository's root."""

import re
from pathlib import Path

ID = r"[A-Z]{1,2}\d+"


def open_ids() -> set[str]:
    issues = Path("README.md").read_text().split("## Known issues")[1]
    return set(re.findall(ID, " ".join(re.findall(r"^- \[([^]]+)\]", issues, re.M))))
