"""Words that begin with "-h" are taken for a request for help, so the command exits with 0 and does nothing."""

from common import expect, main, pair


def words_that_begin_with_a_dash(make):
    world, ana, ben, group = pair(make)
    path = world.folder / "plan.txt"
    path.write_text("plan")
    record = ana.say(group, "first")[0]["record"]
    for label, *words in [
        ("control: ", "send", group, "hatch 3 is open"),
        ("control: ", "send", group, "-gate 3 is open"),
        ("", "send", group, "-hatch 3 is open"),
        ("", "attach", group, path, "-hold 2, stowage"),
        ("", "edit", group, record, "-hatch 4, not 3"),
    ]:
        answer = ana.run(*words)
        came = any(it.get("text") == words[-1] for it in ben.read(group))
        statement = f"{label}`{words[0]} ... '{words[-1]}'` exits with 0 only if it was saved"
        expect("VA3", statement, came == (answer.code == 0), f"exit {answer.code}, delivered: {came}")


main(words_that_begin_with_a_dash)
