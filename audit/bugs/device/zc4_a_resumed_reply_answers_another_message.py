"""ZC4: a piped `send --once --reply-to N @PERSON` that is resumed in the next generation answers that one's #N."""

from kit import expect, main
from shared.people import pair


def story(make, label, key):
    _, ana, ben, _ = pair(make)
    number = ben.say("@ana", "Shall I bring cake?")[0]["record"]
    ana.must("send", "--once", "k", "--reply-to", number, "@ben", lines="yes\n")
    ben.must("leave", "@ana")
    ben.say("@ana", "Shall I cancel the shift?")
    ana.must("status")
    answer = ana.run("send", "--once", key, "--reply-to", number, "@ben", lines="yes\nplease do\n")
    replies = [it["text"] for it in ben.must("search", "@ana") if it["reply_to"]]
    expect("ZC4", f"{label}nothing answers the new question", not replies, f"exit {answer.code}, replies: {replies}")


def resumed(make):
    story(make, "", "k")


def control(make):
    story(make, "control, with a new key: ", "other")


main(control, resumed)
