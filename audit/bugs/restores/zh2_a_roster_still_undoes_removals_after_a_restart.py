"""ZH2: after a restart, a roster brings back a removed person if the clerk's own timeline has no commit that shows her going."""
from zh_kit import *


def enrolled_since(make, how):
    """Eve joined after the backup. Ben removed her, or ana does in the frozen group, as the guide says."""
    world, group, ana, ben = crew(make, "ana", "ben")
    ana.must("policy", group, "--promote", "ben"), connect(ben)
    office = Office(world)
    office.write(dict(ben="quay", eve="quay")), back_up(world)
    assert office.apply(ana, "--yes").code == 0
    eve = Phone(world, "eve").enrol(office.codes()["eve"])
    connect(ana, eve, ben)
    how == "queued" or ben.must("remove", group, "eve")
    how == "read" and connect(ana)
    lose_and_restore(world), connect(ben)
    how == "queued" and ana.run("remove", group, "eve", timeout=2)
    judge(office, ana, ana, restart(ana, group))


def new_clerk(make, has_fetched):
    """Eve was removed before the backup. The clerk was added later, and first connects after the restore."""
    world, group, ana, ben, eve = crew(make, "ana", "ben", "eve")
    ana.must("remove", group, "eve")
    (clerk,) = world.enrol("clerk")
    ana.must("add", group, "clerk"), ana.must("policy", group, "--promote", "clerk")
    has_fetched and clerk.must("accept", group)
    office = Office(world)
    office.write(dict(ben="quay", eve="quay"))
    back_up(world), lose_and_restore(world), connect(ben, eve)
    clerk.online(), time.sleep(1), ana.run("restart", group), time.sleep(2)
    world.children[-1].kill(), world.children[-1].wait()
    new = restart(ana, group)
    clerk.must("accept", new)
    judge(office, clerk, ana, new)
    ana.say(new, "gate code")
    expect("P6", "eve reads nothing", not all_texts(eve), all_texts(eve))


def judge(office, clerk, ana, new):
    assert "eve" not in people(ana, new)
    answer = office.apply(clerk, "--yes")
    expect("Q128", "the roster does not bring eve back", "eve" not in people(ana, new), f"exit {answer.code}, {people(ana, new)}")


main(case("new_clerk", new_clerk, False), case("new_clerk_control", new_clerk, True),
     case("unread", enrolled_since, "unread"), case("queued", enrolled_since, "queued"), case("read_control", enrolled_since, "read"))
