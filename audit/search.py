#!/usr/bin/env python3
"""Searches a relay's folder for what the audit's people said, and for the files that they sent.

    audit/search.py FOLDER
"""

import base64
import sys
from pathlib import Path

# In every message, group name, file name and kibibyte of a file.
MARK = "Tallyman-Quarterdeck-Bollard"
# How every person's name begins. Relays do keep names, so a search that cannot find this is blind.
TRADE = "stevedore"


def files_holding(text, folder):
    """The files in which `text` appears: raw, in hex, in base64, or as a list of numbers."""
    raw = text.encode()
    forms = [raw, raw.hex().encode(), str(list(raw))[1:-1].encode()]
    forms += [base64.b64encode(raw[shift:])[:-4] for shift in range(3)]
    files = ((path, path.read_bytes()) for path in folder.rglob("*") if path.is_file())
    return (path for path, content in files if any(form in content for form in forms))


def leaks(folder):
    return [f"P8: plaintext in {path}" for path in files_holding(MARK, folder)]


def blindness(folder):
    """The relays' data folders are somewhere in `folder`."""
    if any("data" in path.relative_to(folder).parts for path in files_holding(TRADE, folder)):
        return []
    return ["the search finds nothing on the relays' disks, not even a member's name"]


if __name__ == "__main__":
    found = leaks(Path(sys.argv[1])) + blindness(Path(sys.argv[1]))
    print(*found or ["No plaintext."], sep="\n")
    sys.exit(bool(found))
