"""Mentions that alert nobody, and mentions that alert somebody else."""

from common import alerts, expect, main, offline, pair


def beside_a_dash(make):
    _, ana, ben, group = pair(make)
    ben.must("mute", group)
    controls, others = ["@ben, stop the crane", "@ben — stop the crane"], ["@ben—stop the crane", "stop the crane—@ben", "-@ben takes bay 4"]
    ana.say(group, *controls, *others)
    told = [it["text"] for it in alerts(ben)]
    for text in controls + others:
        expect("VA6", f"{'control: ' * (text in controls)}a muted group tells of {text!r}", text in told)


def longer_handle(make):
    world, ana, ben, group = pair(make)
    ben.must("mute", group)
    cy, _ = world.enrol("cy", "ben Okafor")
    ana.must("add", group, "cy")
    cy.must("accept", group)
    cy.must("status")
    world.invite("ben de Vries")
    ana.must("add", group, "ben Okafor", "ben de Vries")
    for sender, text, statement in [
        (ana, "@ben Okafor one", "control: a mention of ben Okafor does not alert ben"),
        (cy, "@ben Okafor two", "nor does it if he was added since its sender last connected"),
        (ana, "@ben de Vries three", "nor does a mention of a member who has no device"),
    ]:
        offline(sender, "send", group, text)
        sender.must("status")
        told = [(it["text"], it["mention"]) for it in alerts(ben)]
        expect("VA7", statement, not told, told)


main(beside_a_dash, longer_handle)
