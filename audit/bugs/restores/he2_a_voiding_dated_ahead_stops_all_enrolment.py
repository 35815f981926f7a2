"""HE2: a voiding that was given while clocks were ahead is logged once they are right, and no invitation works."""

from common import *


def close_admin_port(node):
    rule = f"ip daddr {node.host} tcp dport 7402 reject with tcp reset" if node else ""
    text = f"table inet a\ndelete table inet a\ntable inet a {{ chain i {{ type filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def story(make, label, days):
    world = small(make)
    [ana] = world.enrol("ana")
    power_cut(world)
    # As when the hardware clocks hold local time, until NTP has stepped them.
    for node in world.nodes:
        node.clock.set(days)
        node.clock.environment["HAWSER_FOLLOW_CLOCK_LEAPS"] = "no"
    start(*world.nodes)
    wait_until(lambda: all(it.awaits_operator() for it in world.nodes), "the relays wait")
    time.sleep(2), close_admin_port(world.nodes[2])
    note("first resume:", world.admin("--timeout=3s", "resume", "--cancel-invitations"))
    close_admin_port(None)
    for node in world.nodes:
        node.clock.set(0)
    time.sleep(4)
    world.order("resume", "--keep-invitations"), world.order("wait")
    note(f"the cluster's time is ahead by {status(world.nodes[0])['time_ms'] / 1000 - time.time():.1f} s; status warns:", repr(world.admin("status").error))
    for n, when in enumerate(["", " after a rolling restart"]):
        for node in world.nodes if when else []:
            stop(node), start(node), world.order("wait")
        answer = Phone(world, f"cy{n}").run("enrol", invite(world, f"cy{n}"))
        expect("D33", f"{label}a fresh invitation works{when}", answer.code == 0, answer)
        answer = Phone(world, f"laptop{n}").run("enrol", ana.must("devices", "link", "--no-wait")[0]["code"])
        expect("D33", f"{label}a fresh link works{when}", answer.code == 0, answer)


main(case("ahead", story, "", 0.5), case("control", story, "control, right clocks: ", 0))
