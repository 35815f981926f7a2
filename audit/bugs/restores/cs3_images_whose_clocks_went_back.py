"""CS3: N161 is back if the restored relays' clocks go back with their images."""

from common import *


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
    case("control_codes", codes, False),
    case("codes", codes, True),
)
