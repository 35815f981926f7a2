"""YC2: "Write to" that was tapped as the signal went opens its conversation whenever the signal returns, in the middle of other typing.

Run from the repository's root: python3 yc2_a_late_answer_sends_words_to_another_chat.py BIN_DIR
"""

from yc_kit import App, browsers, web
from kit import expect, main, within

FIRST, REST = "Do not tell the foreman: ", "we walk out at six"


def late_answer(make):
    world = web(make)
    ben, foreman = world.enrol("ben", "foreman")
    with browsers() as playwright:
        app = App(playwright, world, "ada")
        crew = app.join(ben, "whole quay", foreman)
        foreman.must("accept", crew), foreman.say(crew, "good morning")
        for taps in False, True:
            committee = app.join(ben, f"committee {taps}")
            app.go(f"group/{crew}"), app.sees("good morning"), app.rest(1)
            app.page.locator("[data-position] .words").filter(has_text="good morning").click(), app.rest(0.7)
            app.uplink.is_silent = True
            app.tap("Write to foreman" if taps else "Close")
            # Nothing happens, so she gives up, and writes somewhere else.
            app.rest(10), app.go(f"group/{committee}"), app.rest(10)
            app.box().click(), app.page.keyboard.type(FIRST, delay=50)
            app.uplink.is_silent = False
            within(60, lambda: app.rest(0.1) or "Offline" not in app.text()), app.rest(2)
            app.page.keyboard.type(REST, delay=50), app.page.keyboard.press("Enter"), app.rest(3)
            leaked = [text for it in foreman.must("groups") for text in foreman.texts(it["group"])]
            how = "after a tap on `Write to` that did nothing" if taps else "control, with no such tap"
            holds = ben.texts(committee) == [FIRST + REST] and not leaked
            expect("R107 Q62", f"{how}: words go to the chat in which she is typing", holds, f"the committee has {ben.texts(committee)}, the foreman {leaked}")
        app.context.close()


main(late_answer)
