"""HE8: SE1 and SE6 remain if most nodes are declared dead, as the voiding is dated by the backup's last entry."""

from common import *


def story(make, label, kind, is_alone, times_out):
    world = small(make, OLD if kind == "link" else NEW)
    ana, eve = world.enrol("ana", "eve")
    if kind == "link":
        time.sleep(2), snapshot(world.nodes, "backup"), upgrade(world)
        codes = [eve.must("devices", "link", "--no-wait")[0]["code"]]
    else:
        time.sleep(4)
        codes = [invite(world, "eve", "--another-device")]
        time.sleep(8), snapshot(world.nodes, "backup")
    stolen = Phone(world, "stolen").enrol(*codes)
    world.order("revoke", stolen.device)
    power_cut(world), put_back(world.nodes, "backup")
    dead = [world.nodes.pop().name for _ in range(2 * is_alone)]
    start(*world.nodes), time.sleep(4)
    if dead:
        world.admin("--timeout=3s", "declare-dead", "--accept-loss", *dead)
    note(f"the relay's time is {time.time() - status(world.nodes[0])['time_ms'] / 1000:.1f} s behind")
    done = threading.Event()

    def dial():
        while not times_out and not done.wait(0.02):
            stolen.run("groups", timeout=0.3)

    (thread := threading.Thread(target=dial)).start()
    note("resume:", world.admin(*["--timeout=1ms"] * times_out, "resume", "--cancel-invitations"))
    world.order("wait"), done.set(), thread.join()
    answer = stolen.run("status")
    expect("D126", f"{label}: the revoked phone is refused", answer.code == 3, answer)
    world.order("resume", "--cancel-invitations")
    group = ana.must("create", "quay", "eve")[0]["group"]
    ana.say(group, "the gate code is 7291")
    read = stolen.texts(group, 10)
    expect("D37", f"{label}: it reads nothing", not read, read)


main(
    case("link", story, "a link from after 0.1.0's backup", "link", True, True),
    case("invitation", story, "the backup's last invitation", "invitation", True, True),
    case("no_timeout", story, "no timeout, and the phone keeps dialling", "link", True, False),
    case("control", story, "control, all three are restored", "link", False, True),
)
