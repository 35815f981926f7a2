"""UW4: where a notice replaces a restored message, a program of the bindings gets no Gap, and for a deletion no Amended."""
from uw_kit import *
from shared.bindings import program

LOOK = '''
async def main(client, group):
    await client.catch_up()
    await asyncio.sleep(1)
    kinds = [type(it.kind).__name__.split("EventKind")[-1].upper() for it in await client.events(0)]
    return kinds, [it.text for it in await client.history(group)]
'''

def scene(make, is_late):
    w, ana, ben, g = pair(make)
    code, mistake, _ = (it["record"] for it in ana.say(g, "code 4411", "mistake", "kept"))
    settle(ben)
    ben.must("backup", w.folder / "backup")
    change = lambda: (ana.must("edit", g, code, "code 9035"), ana.must("delete", g, mistake))
    if not is_late:
        change()
    new = recover(w, "ben", ana, rounds=0)
    note("restored:", program(new, LOOK, g))
    change() if is_late else settle(ana)
    kinds, texts = program(new, LOOK, g)
    expect("UW4", "the edited message is in `history`, or an event is a Gap", len(texts) == 3 or "GAP" in kinds, (kinds, texts))
    expect("UW4", "an event says that the message which the app shows is deleted", "AMENDED" in kinds, kinds)

def control(make): scene(make, True)
def changed_before_the_restore(make): scene(make, False)
main(control, changed_before_the_restore)
