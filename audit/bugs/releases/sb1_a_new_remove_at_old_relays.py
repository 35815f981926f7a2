"""SB1: step 1 of the upgrade, with the operator's new program. Its `remove` does not wait for history at relays of 414cbc76."""

from common import *

# The rate stands in for a large history, and the small caches for one that is a day old.
SETTINGS = dict(
    cluster=dict(snapshot_kib=32, trim_delay_s=1),
    archive=dict(seal_kib=16, seal_age_s=3, repair_mib_per_s=1, recent_mib=1, keeper_mib=0, presume_lost_s=10),
)


def story(make, relays, operator, what):
    world = world_on(make, relays, THREE * 5, shards=1, round_trip_ms=0, settings=SETTINGS)
    ana, ben = world.enrol("ana", "ben")
    group = group_of(ana, "crew", ben)
    said = [f"{n} {os.urandom(8000).hex()}" for n in range(800)]
    ana.say(group, *said)
    (path := world.folder / "file").write_bytes(content := os.urandom(24 * kit.MIB))
    record = ana.must("attach", group, path)[0]["record"]
    time.sleep(8)
    world.order("wait")
    gone = world.nodes[8:]
    for node in gone:
        node.kill()
    time.sleep(12)
    kit.HAWSER = operator
    answer = world.admin("remove", *(it.name for it in gone), limit=200)
    assert answer.code == 0, answer
    note(answer)
    for node in world.nodes[5:8]:
        node.kill()
    time.sleep(5)
    read = set(ben.texts(group, timeout=20))
    saved = ben.run("save", group, record, world.folder / "saved", timeout=15)
    note(world.status())
    expect("P2, D19", f"{what}: after `remove`, three of eight may be lost", read >= set(said) and saved.code == 0, f"{len(read & set(said))} of {len(said)} messages; the file: {saved}")


def new_operator(make):
    story(make, PREVIOUS, NEW, "the new program at old relays")


def control_old(make):
    story(make, PREVIOUS, PREVIOUS, "control, the old program at old relays")


def control_new(make):
    story(make, NEW, NEW, "control, the new program at new relays")


main(new_operator, control_old, control_new)
