"""WW5: a failed formula becomes a real group of all the people for whom it failed, unless it is in English and alone in its cell."""
from kit import expect, main


def scene(make, cell):
    world = make(["east"]).start()
    ana, ben, _ = world.enrol("ana", "ben", "cho")
    (world.folder / "crew.csv").write_text(f'\ufeffhandle;groups\r\nben;"{cell}"\r\ncho;"{cell}"\r\n')
    done = ana.run("roster", "apply", world.folder / "crew.csv", "--yes", timeout=30)
    made = [it["name"] for it in ben.must("groups") if it["name"] != "Quay"]
    expect("D135 Q127", f"`{cell}` is a row's problem, and makes no group", done.code != 0 and not made, f"exit {done.code}, ben is in {made}")


def control(make): scene(make, "#N/A")
def dutch(make): scene(make, "#N/B")
def german(make): scene(make, "#NV")
def libreoffice(make): scene(make, "Err:502")
def joined(make): scene(make, "Quay; #N/A")


main(control, dutch, german, libreoffice, joined)
