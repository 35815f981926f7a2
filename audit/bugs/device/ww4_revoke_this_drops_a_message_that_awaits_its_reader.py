"""WW4: `devices revoke-this` exits with 0 and gives up a direct message that waits as `awaiting_peer`."""
from kit import Phone, expect, main
from xd_kit import link, settle, texts
from zg_kit import start


def scene(make, revokes):
    world, ana, _, _ = start(make)
    code, laptop = world.invite("cho").out.strip(), link(ana, "laptop")
    settle(laptop, ana)
    assert ana.run("send", "@cho", "hello", timeout=3).code == 4
    revoked = ana.run("devices", "revoke-this") if revokes else None
    cho = Phone(world, "cho").enrol(code)
    for phone in ana, laptop, cho, ana, cho:
        phone.run("status")
    got = texts(cho.run("read", "@ana", "--all").lines)
    expect("R60 R69 D56", ("after `revoke-this`" if revokes else "control") + ": the queued message arrives", got == ["hello"], f"{got}; {revoked}")


def control(make): scene(make, False)
def revoked(make): scene(make, True)


main(control, revoked)
