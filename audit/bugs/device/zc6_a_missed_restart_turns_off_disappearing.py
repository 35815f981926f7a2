"""ZC6: a device that cannot link a restarted group to its frozen one loses its lifetime, mute and keys, in silence."""

from kit import expect, main
from shared.backups import back_up, lose_and_restore
from shared.people import pair
from zc_kit import settle


def prepare(make):
    world, ana, ben, group = pair(make)
    ben.must("send", "--once", "k", group, "once")
    ben.must("disappear", group, "1h")
    ben.must("mute", group)
    settle(ana)
    return world, ana, ben, group


def restart(world, ana, group):
    (world.folder / "backup").unlink(missing_ok=True)
    back_up(world), lose_and_restore(world)
    return ana.must("restart", group)[0]["group"]


def judge(label, ana, ben, group):
    settle(ben)
    ben.must("send", group, "secret")
    ben.must("send", "--once", "k", group, "once")
    said = [(it["text"], it["lifetime_s"]) for it in ana.must("read", "quay", "--after", "0") if it["kind"] == "message"]
    muted = next(it["muted"] for it in ben.must("groups") if it["group"] == group)
    expect("ZC6", f"{label}: his lifetime, key and mute hold", said == [("once", None), ("secret", 3600)] and muted, f"she has {said}, muted: {muted}")


def control(make):
    world, ana, ben, group = prepare(make)
    judge("control, one restart", ana, ben, restart(world, ana, group))


def away_for_two_restarts(make):
    world, ana, ben, group = prepare(make)
    judge("away for two restarts", ana, ben, restart(world, ana, restart(world, ana, group)))


def added_again(make):
    world, ana, ben, group = prepare(make)
    ben.must("leave", group)
    settle(ana, ben)
    group = restart(world, ana, group)
    ana.must("add", group, "ben")
    judge("out at the restart, and added again", ana, ben, group)


main(control, away_for_two_restarts, added_again)
