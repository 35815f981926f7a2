"""A captured edge acts in the name of a device that is connected through it, and what it writes outlasts `revoke-edge`.

The edge is the real program, and what has captured it stands on its link to the relay. There it either adds a
request of ana's that blocks ben, or tells her phone that she has done so. In the control it does neither.
"""

from zb_kit import *  # noqa: F403


def meddle(make, forge):
    world = make(["east"]).start()
    ana, ben, carl = world.enrol("ana", "ben", "carl")
    line, _ = Line(world.nodes[0], enrolled(world, "mallory")), gather(ana, "quay", ben)
    bens = line.look_up("ben").bytes(1)
    line.close()
    ana.must("block", "carl")
    world.order("certify-edge", f"quay-edge,east,{world.relays.network}.101")
    config = world.federation / "edges" / "quay-edge" / "edge.toml"
    captor, quiet = Captor(world, config.parent), dict.fromkeys(["stdout", "stderr"], subprocess.DEVNULL)
    dial = f'\n[dial]\n"{world.nodes[0].name}" = "127.0.0.1:{captor.listener.getsockname()[1]}"\n'
    config.write_text(config.read_text().replace("[dial]\n", "") + dial)
    world.children.append(subprocess.Popen([HAWSER, "edge", "--config", config], **quiet))
    phone, her = ana.online(), bytes.fromhex(ana.device)
    wait_until(lambda: her in captor.callers, "ana's phone is on the edge")
    time.sleep(1)
    forge(captor, captor.callers[her], {2: [pb({1: bens, 2: "ben", 4: 1 << 40})]})
    time.sleep(2)
    world.order("revoke-edge", "quay-edge")
    phone.terminate()
    phone.wait()

    ana.must("status")
    blocked = [it["person"] for it in ana.must("blocked")]
    expect("R173", "ana's own phone still lists carl alone as blocked", blocked == ["carl"], blocked)
    answer = ben.run("send", "@ana", "hello")
    expect("R173", "ben can still write to her", answer.code == 0, answer)


def by_adding_a_request(make):
    meddle(make, lambda captor, caller, blocks: captor.added[0].append(b"\1" + caller + request(BLOCK_LIST, blocks)))


def by_showing_her_a_false_list(make):
    meddle(make, lambda captor, caller, blocks: captor.added[1].append(b"\x24" + caller + field(41, pb({1: 99, **blocks}))))


def control_adding_nothing(make):
    meddle(make, lambda *_: None)


main(by_adding_a_request, by_showing_her_a_false_list, control_adding_nothing)
