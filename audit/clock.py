"""A wall clock that can be set, for the processes that are started in its environment."""

import os
import struct
import subprocess
from pathlib import Path


class Clock:
    def __init__(self, folder, name):
        library, self.file = folder / "clock.so", folder / f"{name}.clock"
        if not library.exists():
            source = Path(__file__).with_suffix(".c")
            subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, source, "-ldl"], check=True)
        self.file.write_bytes(bytes(8))
        self.environment = os.environ | {"LD_PRELOAD": str(library), "AUDIT_CLOCK": str(self.file)}

    def set(self, days):
        with open(self.file, "r+b") as file:
            file.write(struct.pack("=q", round(days * 86400)))
