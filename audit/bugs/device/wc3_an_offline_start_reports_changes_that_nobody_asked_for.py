#!/usr/bin/env python3
"""WC3: after one `send @PERSON` offline, commands speak of additions and changes that the user never asked for.

The control writes offline in a conversation that both have already.
"""
from wc_kit import crew, settle
from kit import expect, main, offline


def story(make, has_met):
    _, _, dan, eve = crew(make, "dan", "eve")
    dan.say("@eve", "never mind")
    if has_met:
        eve.must("accept", "@dan")
    dan.must("leave", "@eve")
    said = offline(eve, "send", "@dan", "hello").error + eve.run("status").error
    settle(dan, eve)
    outcomes = [(it["kind"], it["text"]) for it in eve.read("@dan") if it["kind"] in ("failed", "unknown")]
    is_true = outcomes == [("failed", "hello")] and "a change" not in said and "people you asked for" not in said
    return is_true, f"{outcomes}; {[it for it in said.splitlines() if it.startswith('hawser:')]}"


def start(make):
    expect("R52 D56", "she is told only of what she queued", *story(make, False))


def control(make):
    expect("R52 D56", "control: she had joined the conversation", *story(make, True))


main(start, control)
