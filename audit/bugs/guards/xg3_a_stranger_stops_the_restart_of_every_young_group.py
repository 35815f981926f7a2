"""After a restore, a stranger uses up the room for groups that are younger than the backup. Nobody's can be restarted then.

He sends eleven reports of made-up groups for each shard. Revoking him gives no room back. In the control he sends none.
"""

from xg_kit import *  # noqa: F403

from kit import expect, main, note  # isort: skip
from shared.people import gather  # isort: skip


def restart(make, reports):
    world = make(["east"], dict(cluster=dict(snapshot_kib=65536))).start()
    ana, ben = world.enrol("ana", "ben")
    mallory = enrolled(world, "mallory")
    world.order("backup", world.folder / "backup")
    quay = gather(ana, "quay", ben)
    ana.say(quay, "before")
    ben.texts(quay)
    (node,) = lose_and_restore(world).nodes
    line, began, sent = Line(node, mallory), time.monotonic(), 0
    # A stranger need not know the id: he can do the same in each shard.
    low = bytes.fromhex(quay)[8:]
    while sent < reports and time.monotonic() < began + 60:
        line.send_frame(last_known(made_up()[:8] + low, 1, os.urandom(8 * 397_000)))
        try:
            line.wait(FROZEN)
        except Refused as refusal:
            if "OVERLOADED" in str(refusal):
                # One who does not wait for his rate is disconnected before he has sent them all.
                time.sleep(3)
                continue
            note(refusal)
        sent += 1
    note(sent, f"reports in {time.monotonic() - began:.1f} s")
    world.order("revoke", mallory.id.hex())
    ben.run("status", timeout=5)
    answer = ana.run("restart", quay, timeout=20)
    expect("R141", "the admin restarts her group, once the stranger is revoked", answer.code == 0, str(answer)[:160])


def after_a_strangers_reports(make):
    restart(make, 11)


def control_without(make):
    restart(make, 0)


main(after_a_strangers_reports, control_without)
