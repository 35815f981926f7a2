#!/usr/bin/env python3
"""WC2: a linked phone that lists a direct conversation as ended queues its next offline message in that very one, so it fails.

The controls write the same words offline on the older phone, and online on the linked one.
"""
from wc_kit import crew, link, settle, words
from kit import Phone, expect, main, offline


def story(make, on_linked, run):
    _, _, ana, ben = crew(make, "ana", "ben")
    ana.say("@ben", "hello")
    ben.say("@ana", "goodbye")
    ben.must("leave", "@ana")
    settle(ana, ben)
    tablet = link(ana, "tablet")
    writer = tablet if on_linked else ana
    assert [it["direct"]["state"] for it in writer.must("groups") if it["direct"]] == ["ended"]
    sent = run(writer, "send", "@ben", "are you there?")
    told = writer.run("status").error
    settle(writer, ben)
    return "are you there?" in words(ben, "@ana"), f"exit {sent.code}; {' '.join(told.split())}"


def linked(make):
    expect("R65 R72 R74", "writing offline after the end starts a new conversation on a linked phone", *story(make, True, offline))


def controls(make):
    expect("R72", "control: on the older phone", *story(make, False, offline))
    expect("R72", "control: online", *story(make, True, Phone.run))


main(linked, controls)
