"""What these scripts share. Run each from the project's root: python3 SCRIPT BIN_DIR [CASE...]"""
import runpy
import sys

sys.path.insert(0, "audit/promises")
import kit

for part in "device", "membership":
    shared = runpy.run_path(f"audit/bugs/{part}/common.py")
    globals().update({name: it for name, it in shared.items() if not name.startswith("__")})
