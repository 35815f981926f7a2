"""CS3: R3 and N161 are back if the restored relays' clocks go back with their images."""

from common import *
from shared.partitions import only, reboot_one, wired


def founders(make, do_clocks_go_back):
    world, net = wired(make, 3, 4)
    old = world.nodes[:3]
    ada, bob = world.enrol("ada", "bob")
    group = group_of(ada, "quay", bob)
    ada.say(group, "before"), bob.texts(group)
    snapshot(old, "backup")
    lists = {node: (node.folder / "federation.toml").read_text() for node in old}
    new = world.grow()
    add = ["add", *(it.name for it in new)]
    expect("P3", "the growth waits", world.admin("--timeout=8s", *add).code == 5)
    world.skip_to(1.05), world.order(*add)
    ada.must("rotate", group)

    for node in old:
        reboot = reboot_one(node)
        node.kill(), reboot()
        shutil.rmtree(node.folder / "learned", ignore_errors=True)
        (node.folder / "federation.toml").unlink()
        (node.folder / "federation.toml").write_text(lists[node])
        if do_clocks_go_back:
            node.clock.set(0)
    put_back(old, "backup")
    net.split(old, new), only(*old)
    start(*old)
    again = bob.run("rotate", group, timeout=25)
    expect("P3", "the epoch gets no second commit", again.code != 0, again)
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
    case("control_founders", founders, False),
    case("control_codes", codes, False),
    case("founders", founders, True),
    case("codes", codes, True),
)
