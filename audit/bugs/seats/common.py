"""What these scripts share. Run each from the project's root: python3 SCRIPT BIN_DIR [CASE...]"""
import runpy
import sys

sys.path.insert(0, "audit/promises")
import kit
from kit import *

for part in "core", "device", "membership":
    shared = runpy.run_path(f"audit/bugs/{part}/common.py")
    globals().update({name: it for name, it in shared.items() if not name.startswith("__")})

NO_CACHES = dict(archive=dict(recent_mib=1, cache_mib=1, file_cache_mib=2, keeper_mib=0))


def nft(*rules):
    """Drops, without telling the sender, the packets that match. With no rules, drops none."""
    text = "table inet cut\ndelete table inet cut\ntable inet cut { chain i { type filter hook input priority 0;\n"
    subprocess.run(["nft", "-f", "-"], input=text + "".join(f"{it} drop\n" for it in rules) + "}\n}\n", text=True, check=True)


def files(folder):
    return sorted(it for it in folder.rglob("*") if it.is_file())


def flip(path):
    with suppress(OSError, IndexError), open(path, "r+b") as file:
        data = file.read()
        at = len(data.rstrip(b"\0")) // 2
        file.seek(at), file.write(bytes([data[at] ^ 1]))


def bulk(phone, group, count, tag="m", size=2000):
    texts = [f"{tag}{n} {os.urandom(size // 2).hex()}" for n in range(count)]
    phone.say(group, *texts)
    return texts


def timeline(phone, group, timeout=10):
    return [(it["kind"], (it.get("text") or it.get("reason") or "")[:50], it.get("record")) for it in phone.read(group, timeout)]
