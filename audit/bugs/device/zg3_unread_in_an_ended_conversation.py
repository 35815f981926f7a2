"""ZG3: what is unread in a conversation that has ended does not follow a link."""
from kit import expect, main
from xd_kit import held, settle, unread
from zg_kit import badges, link, start

def scene(make, ends):
    _, ana, ben, _ = start(make)
    direct = ben.say("@ana", "hi")[0]["group"]; ana.say("@ben", "yo"); unread(ana, direct)
    ben.say("@ana", "one", "two")
    if ends: ben.must("leave", "@ana")
    settle(ana); laptop = link(ana, "laptop"); settle(laptop, ana)
    which = "" if ends else "control: "
    expect("XF5", which + "they are unread on the new device", badges(laptop).get("ben") == 2, badges(laptop))
    laptop.run("read", direct, "--all"); settle(laptop, ana)
    expect("XF5", which + "reading them there clears them on the old", badges(ana)["ben"] == 0, badges(ana))
def control(make): scene(make, False)
def ended(make): scene(make, True)
main(control, ended)
