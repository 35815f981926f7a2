"""EE3: HE2 remains. A node that took the order while the clocks were ahead refuses every new invitation in the shards that it leads."""

import json, subprocess, time

import kit
from kit import THREE, Phone, expect, main, note, wait_until
from shared.people import invite
from shared.remote import NEW, power_cut, start, stop, wait_for_operator, world_on

wait_for_operator()
connect = kit.audit_relays.HTTPConnection
kit.audit_relays.HTTPConnection = lambda host, port, **it: connect(host, port, source_address=("127.0.0.1", 0), **it)


def close_admin_port(node):
    rule = f"ip daddr {node.host} tcp dport 7402 reject with tcp reset" if node else ""
    text = f"table inet a\ndelete table inet a\ntable inet a {{ chain i {{ type filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def story(make, label, days, second="--keep-invitations"):
    world = world_on(make, NEW, THREE, shards=6, round_trip_ms=0)
    world.enrol("ana")
    power_cut(world)
    # As when the hardware clocks hold local time, until NTP has stepped them.
    for node in world.nodes:
        node.clock.set(days)
    start(*world.nodes)
    wait_until(lambda: all(it.awaits_operator() for it in world.nodes), "the relays wait")
    time.sleep(2), close_admin_port(world.nodes[2])
    note("first resume:", world.admin("--timeout=3s", "resume", "--cancel-invitations"))
    close_admin_port(None)
    for node in world.nodes:
        node.clock.set(0)
    time.sleep(4)
    world.order("resume", second), world.order("wait"), time.sleep(3)
    lead = json.loads(world.nodes[0].fetch("/status"))["time_ms"] / 1000 - time.time()
    note(f"the cluster's time is ahead by {lead:.1f} s; status warns:", repr(world.admin("status").error))

    def codes(prefix):
        return {f"{prefix}{n}": invite(world, f"{prefix}{n}") for n in range(12)}

    def check(what, codes):
        answers = [Phone(world, name).run("enrol", code) for name, code in codes.items()]
        failed = [str(it) for it in answers if it.code]
        expect("D33", label + what, not failed, f"{len(failed)} of 12 refused {failed[:1]}")

    check("fresh invitations work", codes("cy"))
    earlier = codes("di")
    for node in world.nodes:
        stop(node), start(node), world.order("wait")
    check("unused ones from before a rolling restart work after it", earlier)
    check("control, so do those from after it", codes("ed"))


def ahead(make):
    story(make, "", 0.5)


def again(make):
    story(make, "", 0.5)


def control(make):
    story(make, "control, right clocks: ", 0)


def repeated(make):
    story(make, "control, the same order is repeated: ", 0.5, "--cancel-invitations")


main(ahead, again, control, repeated)
