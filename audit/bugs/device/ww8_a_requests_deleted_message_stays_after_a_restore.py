"""WW8: a restored message of a request stays, although a sibling has read its deletion, if that was behind a backlog."""
from kit import Phone, expect, main
from xd_kit import held, settle, with_passphrase


def scene(make, accepts, backlog):
    world = make(["east"]).start()
    ana, cho = world.enrol("ana", "cho")
    group = cho.create("crew", ana)
    accepts and ana.must("accept", group)
    record = cho.say(group, "keep", "regret")[1]["record"]
    with_passphrase(ana), settle(ana), ana.must("backup", world.folder / "backup")
    backlog and cho.say(group, *[f"x{n}" * 100 for n in range(backlog)])
    cho.must("delete", group, str(record))
    new = Phone(world, "new").enrol(world.invite("ana", "--another-device").out.strip())
    with_passphrase(new), settle(cho, new), new.must("restore", world.folder / "backup")
    settle(ana, new, cho, rounds=4)
    assert not ana.must("search", group, "regret")
    how = f"{'control, accepted' if accepts else 'a request'}, with a backlog of {backlog}"
    expect("R102", f"{how}: the deleted message goes once both have connected", held(new, group) == ["keep"], held(new, group))


def control(make): scene(make, True, 3000)
def request(make): scene(make, False, 3000)
def short(make): scene(make, False, 0)


main(control, request, short)
