"""SA4: after a rollback, the operator adds again a node that had joined in the lost period."""

from common import *


def play(make, lost_order, later_order, is_emptied, what):
    world = world_on(make)
    ana, ben, cleo, stolen = world.enrol("ana", "ben", "cleo", "stolen")
    dara, emil = world.enrol("dara", "emil", region="south")
    group = group_of(emil, "quay", ana, ben, cleo, dara)
    founders = list(world.nodes)
    stop(*founders)
    for node in founders:
        shutil.copytree(node.folder, world.folder / f"image-{node.name}")
    world.start().order("wait")

    (new,) = world.relays.certify(["south"])
    stop(new)
    unhurry(new)
    new.start()
    within(20, lambda: new.get("/healthz") is not None)
    orders = {"add": ["add", new.name], "replace": ["replace", founders[2].name, new.name]}
    world.order(*orders[lost_order])
    for n in range(3):
        ana.say(group, f"lost {n}")

    # Every relay is stopped, and the three machines that have images are put back from them.
    stop(*world.nodes)
    for node in founders:
        shutil.rmtree(node.folder)
        shutil.copytree(world.folder / f"image-{node.name}", node.folder)
        node.start()
    within(60, lambda: all(node.ready() for node in founders))
    ana.must("status")
    within(10, lambda: world.admin("status").code == 1)
    world.order("acknowledge-rollback")
    sent = [f"new {n}" for n in range(40)]
    for text in sent:
        ben.say(group, text)

    # "Repeat your other orders."
    if is_emptied:
        world.wipe(new)
    new.start()
    time.sleep(8)
    answer = world.admin(*orders[later_order], limit=40)
    note(later_order, "exits with", answer.code, answer.out.strip() or answer.error)
    within(20, lambda: "3 in their home region" in world.status())
    note("admin wait:", world.admin("wait", limit=20))
    view = world.admin("--json", "status").lines[0]["view"]
    standings = {it["name"]: it["standing"] for it in view["nodes"]}
    if later_order == "add":
        expect("D19, D22, D123", f"{what}: `add` removes no node", set(standings.values()) == {"active"}, standings)
    for phone in emil, ben:
        answer = phone.run("send", group, f"last of {phone.name}", timeout=15)
        expect("D19, D2", f"{what}: {phone.name} can send", answer.code == 0, answer)
        sent += [f"last of {phone.name}"] * (answer.code == 0)
    note("admin status exits with", world.admin("status").code, world.status())
    note(new.name, "passed over", (new.folder / "log").read_text().count("breaks its group's rules"), "entries")
    for phone in cleo, dara:
        read = phone.texts(group, timeout=5)
        expect("P9, Q8", f"{what}: {phone.name} reads just what has been acknowledged since the rollback", read == sent, f"{len(read)} of {len(sent)}, ending {read[-4:]}")


def same_order(make):
    play(make, "replace", "replace", False, "the lost `replace` is repeated")


def other_order(make):
    play(make, "replace", "add", False, "the node of a lost `replace` is only added")


def control_same_order(make):
    play(make, "replace", "replace", True, "control, `replace` with an emptied node")


def control_other_order(make):
    play(make, "replace", "add", True, "control, `add` of an emptied node")


main(same_order, other_order, control_same_order, control_other_order)
