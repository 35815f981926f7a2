"""CS3: R3, K4 and N161 are back if the restored relays' clocks go back with their images."""

from common import *
from shared.partitions import only, reboot_one, wired


def founders(make, are_replaced):
    """Three founders are imaged. The cluster then replaces them, or outgrows them on a promise that is broken."""
    world, net = wired(make, 3, 3 if are_replaced else 4)
    old = world.nodes[:3]
    ada, bob = world.enrol("ada", "bob")
    group = group_of(ada, "quay", bob)
    ada.say(group, "before"), bob.texts(group)
    snapshot(old, "backup")
    lists = {node: (node.folder / "federation.toml").read_text() for node in old}
    new = world.grow()
    names = [it.name for it in new]
    if are_replaced:
        first, second, third = (["replace", node.name, name] for node, name in zip(old, names))
        world.order(*first)
        expect("D125", "a new majority waits", world.admin("--timeout=8s", *second).code == 5)
        world.skip_to(1.05), world.order(*second), ada.must("status"), world.order(*third)
    else:
        world.admin("--timeout=8s", "add", *names), world.skip_to(1.05)
        expect("D125", "growth waits for a promise", world.admin("--timeout=8s", "add", *names).code != 0)
        world.order("add", "--skip-wait", *names)
    ada.must("rotate", group)

    for node in old:
        if node.process.poll() is None:
            reboot = reboot_one(node)
            node.kill(), reboot()
        shutil.rmtree(node.folder / "learned", ignore_errors=True)
        (node.folder / "federation.toml").unlink()
        (node.folder / "federation.toml").write_text(lists[node])
        node.clock.set(0)
    put_back(old, "backup")
    net.split(old, new), only(*old)
    start(*old)
    again = bob.run("rotate", group, timeout=25)
    expect("P3", "the epoch gets no second commit", again.code != 0, again)
    expect("P3", "the device says why", "old copies" in again.error, again)
    net.split(), only()


def codes(make, do_clocks_go_back):
    world = small(make)
    (ana,) = world.enrol("ana")
    snapshot(world.nodes, "backup")
    world.skip_to(0.05)
    used = dict(invitation=invite(world, "eve"), link=ana.must("devices", "link", "--no-wait")[0]["code"])
    for kind, code in used.items():
        world.order("revoke", Phone(world, kind).enrol(code).device)
    power_cut(world), put_back(world.nodes, "backup")
    for node in world.nodes if do_clocks_go_back else ():
        node.clock.set(0)
    world.start()
    for kind, code in used.items():
        answer = Phone(world, f"{kind}-again").run("enrol", code)
        expect("D126", f"the used {kind} is refused", answer.code == 3, answer)


main(
    case("outgrown", founders, False),
    case("replaced", founders, True),
    case("control_codes", codes, False),
    case("codes", codes, True),
)
