"""Whoever has an edge's key is taken for any device, even one that has never used an edge, and can write in its name.

He takes ana's certificate from the directory, and sends a Hello with no proof. What he changes outlasts `revoke-edge`.
The control sends the same requests as his own device.
"""

import types

from xg_kit import *  # noqa: F403

from kit import THREE, expect, main, note  # isort: skip
from shared.people import gather  # isort: skip


def meddle(make, poses, version=None):
    world = make(THREE).start()
    ana, ben, carl = world.enrol("ana", "ben", "carl")
    mallory, quay = enrolled(world, "mallory"), gather(ana, "quay", ben)
    ana.must("block", "carl")
    edge = Impostor(world, mallory, version)
    assert version or edge.is_greeted and 41 in dict(edge.ask(mallory.id, request(BLOCK_LIST, b""))), "his own device is not served"
    who = poses and edge.pose_as(ana) or mallory.id
    blocks = dict(edge.ask(who, request(BLOCK_LIST, b""))).get(41, Msg())
    groups = [it.id(1).hex() for kind, it in edge.ask(who, request(OFFERS, {3: 1})) if kind == SEAT]
    entries = [Msg(it) for it in blocks.all(2)]
    bens = edge.line.look_up("ben").bytes(1)
    lifted = [pb({1: it.bytes(1), 2: it.bytes(2), 4: it.int(4)}) for it in entries]
    edge.ask(who, request(BLOCK_LIST, {2: [pb({1: bens, 2: "ben", 4: 1 << 40})], 3: lifted}))
    sender = types.SimpleNamespace(id=who)
    sender.mark, group = Device.mark.fget(sender), bytes.fromhex(quay)
    for sequence in 0, 1:
        edge.ask(who, request(POST, {1: ident(group), 2: Device.ciphertext(sender, group, 1, sequence)}))
    edge.link.close()
    world.order("revoke-edge", "quay-edge")

    expect("R173", "the edge does not learn ana's blocks and groups", not entries and not groups, [it.bytes(2).decode() for it in entries] + groups)
    blocked = [it["person"] for it in ana.must("blocked")]
    expect("R173", "ana's own phone still lists carl alone as blocked", blocked == ["carl"], blocked)
    answer = carl.run("send", "@ana", "hello")
    expect("R173", "carl still cannot write to her", answer.code == 3, answer)
    answer = ben.run("send", "@ana", "hello")
    expect("R173", "ben still can", answer.code == 0, answer)
    forged = [(it["kind"], it["sender"]["person"]) for it in ben.read(quay) if it["kind"] == "undecryptable"]
    expect("R173", "the log has nothing in her name that she did not send", not forged, forged)
    if troubles := ana.troubles(quay):
        note("ana is told:", [it.get("reason") for it in troubles])


def as_another_device(make):
    meddle(make, True)


def as_an_edge_of_version_6(make):
    meddle(make, True, 6)


def control_as_his_own(make):
    meddle(make, False)


main(as_another_device, as_an_edge_of_version_6, control_as_his_own)
