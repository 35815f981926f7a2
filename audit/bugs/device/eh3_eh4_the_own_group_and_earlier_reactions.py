"""EH3: the hidden group of a person's own devices can be named by its id. EH4: earlier reactions have no account.

Run from the repository's root: python3 eh3_eh4_the_own_group_and_earlier_reactions.py BIN_DIR [CASE...]
"""

import os
from pathlib import Path

from kit import Phone, expect, main
from shared.people import invite
from xd_kit import link


def linked(make):
    """Ben has reacted in Ana's group, and then she has given a laptop her history."""
    world = make(["east"]).start()
    ana, ben = world.enrol("ana", "ben")
    group = ana.create("quay", ben)
    ben.must("react", group, ana.say(group, "Berth 4")[0]["record"], "+")
    laptop = Phone(world, "laptop").enrol(ana.must("devices", "link", "--no-wait")[0]["code"])
    ana.must("devices", "share", laptop.device)
    return world, group, ana, laptop


def own_group(make):
    world, _, ana, _ = linked(make)
    own = next(it for it in world.order("person", "ana").split() if it[2:16] == b"devices".hex())
    for statement, group in [("control: an unknown group", "0" * 31 + "1"), ("the hidden group", own)]:
        answer = ana.run("send", group, "hello", timeout=3)
        expect("EH3", f"{statement} is refused as none of hers", answer.code == 2, answer)


def earlier_reactions(make):
    _, group, ana, laptop = linked(make)
    old, new = ([it["sender"] for it in phone.read(group) if it["kind"] == "reaction"] for phone in (ana, laptop))
    expect("EH4", "control: the reaction has its person", [it["person"] for it in new] == ["ben"], new)
    is_true = all(new[0][key] in (old[0][key], None) for key in ("account", "device"))
    expect("EH4", "its account and device are the true ones, or null", is_true, new)
    expect("EH4", "they are the true ones", new == old, new)
    old, new = ([it["time_ms"] for it in phone.read(group) if it["kind"] == "reaction"] for phone in (ana, laptop))
    expect("EH4", "so is its time", new == old, new)


def from_the_last_release(make):
    world = make(["east"]).start()
    (ben,), ana = world.enrol("ben"), Phone(world, "ana")
    ana.command[0] = Path(os.environ["HAWSER_LAST"]) / "hawser"
    group = ana.enrol(invite(world, "ana")).create("quay", ben)
    ben.must("react", group, ana.say(group, "Berth 4")[0]["record"], "+")
    laptop = link(ana, "laptop")
    old, new = ([it["sender"] for it in phone.read(group) if it["kind"] == "reaction"] for phone in (ana, laptop))
    expect("EH4", "a reaction that 0.2.0 has passed on has its account and device", new == old, new)


main(own_group, earlier_reactions, from_the_last_release)
