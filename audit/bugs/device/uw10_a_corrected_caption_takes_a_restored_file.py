"""UW10: a file whose caption was edited after the backup is erased, with its key, from the phone that restores it."""
import os
from uw_kit import *

def scene(make, is_edited):
    w, ana, ben, g = pair(make)
    (file := w.folder / "plan.bin").write_bytes(os.urandom(5000))
    record = ana.must("attach", g, file, "The plna")[0]["record"]
    settle(ben)
    ben.must("backup", w.folder / "backup")
    if is_edited:
        ana.must("edit", g, record, "The plan")
    new = recover(w, "ben", ana)
    new.must("restore", w.folder / "backup")
    saved = new.run("save", g, record, w.folder / "out")
    expect("UW10", f"caption edited: {is_edited}. The restored phone can save the file", saved.code == 0 and (w.folder / "out").read_bytes() == file.read_bytes(), saved)

def control(make): scene(make, False)
def edited(make): scene(make, True)
main(control, edited)
