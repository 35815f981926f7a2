"""YC1: words typed into a queued message after a removal was asked for are read by the person who is removed.

Run from the repository's root: python3 yc1_a_correction_reaches_the_person_just_removed.py BIN_DIR
"""

from yc_kit import App, browsers, remove, web
from kit import expect, main, within

WORDS = "the new gate code is 4471"


def corrected_after_a_removal(make):
    world = web(make)
    ben, mal = world.enrol("ben", "mal")
    with browsers() as playwright:
        app = App(playwright, world, "ada")
        for is_refused in False, True:
            for is_correction in False, True:
                group = app.join(ben, f"quay {is_refused} {is_correction}", mal)
                mal.must("accept", group), ben.must("policy", group, "--remove", "anyone")
                app.say("hello"), app.sees("anyone can remove"), within(20, lambda: "hello" in app.saved())
                app.uplink.cut(), app.rest(1), app.say("see you at the gate"), app.rest(1)
                remove(app, group, "mal")
                if is_refused:
                    ben.must("policy", group, "--remove", "admins")
                if is_correction:
                    app.tap("Correct"), app.page.get_by_label("Correction").fill(WORDS), app.tap("Send it")
                else:
                    app.say(WORDS)
                app.uplink.mend()
                assert app.sees("Not done" if is_refused else "mal was removed", 60), app.text()
                app.rest(3)
                how = "a correction" if is_correction else "control, a new message"
                what = "whose removal is then refused" if is_refused else "who is removed"
                read = mal.texts(group)
                expect("R51 Q79", f"{how} that is typed after Remove is not read by the person {what}", WORDS not in read, read)
        app.context.close()


main(corrected_after_a_removal)
