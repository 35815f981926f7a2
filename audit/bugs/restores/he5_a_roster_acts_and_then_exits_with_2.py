"""HE5: with `--app` and a column of the clerk's, a run adds people, reports no row, and exits with 2."""

from common import *


def story(make, label, column):
    world = small(make)
    office, [kim, bo] = Office(world), world.enrol("kim", "bo")
    app = "--app=https://chat.example"
    office.write(dict(ana="Quay")), office.apply(kim, app)
    file = office.file.with_suffix(".invitations.csv")
    if column:
        headings, row = file.read_text().splitlines()
        file.write_text(f"{headings},sent\n{row},by hand on Monday\n")
    office.write(dict(ana="Quay", bo="Quay"))
    answer = kim.run("roster", "apply", office.file, app)
    added = "bo" in kim.members("Quay")
    expect("cli.md, exit 2", f"{label}a run that added bo says so", not added or answer.code != 2 and len(answer.lines) == 3, f"{answer}; {len(answer.lines) - 1} rows reported; added: {added}")


main(case("column", story, "", True), case("control", story, "control, no column: ", False))
