"""What the ZH scripts share. Run from the checkout's root with PYTHONPATH=audit/bugs:audit/promises."""
import os, re, sys, time
os.environ.setdefault("HAWSER_FOLLOW_CLOCK_LEAPS", "no")
from pathlib import Path
sys.path.append(str(Path(__file__).parent.parent / "durability"))
import kit
from kit import Phone, expect, main, note, offline, call, within
from shared.backups import all_texts, back_up, connect, lose_and_restore
from shared.people import Office, gather, invite, link

OLD = Path(os.environ.get("HAWSER_LAST", "")) / "hawser"


def crew(make, *names):
    world = make(["east"]).start()
    people = world.enrol(*names)
    return world, gather(people[0], "quay", *people[1:]), *people


def people(phone, group):
    shown = phone.must("show", group)[0]
    return sorted({it["person"] for it in shown["members"] + shown["awaited"]})


def restart(phone, group):
    """Restarts, confirming if it asks. Returns the new group."""
    answer = phone.run("restart", group)
    if number := re.search(r"--confirm (\d+)", answer.error):
        answer = phone.run("restart", group, "--confirm", number[1])
    assert answer.code in (0, 10), answer
    return answer.lines[0]["group"]


def case(name, function, *arguments):
    def it(make):
        function(make, *arguments)
    it.__name__ = name
    return it
