"""RP1: after a direct conversation has begun again, `delete @PERSON RECORD` with an old record deletes another message.

Run from the repository's root: python3 rp1_delete_picks_a_later_generations_message.py BIN_DIR [CASE...]
"""

from kit import expect, main
from shared.people import pair
from xd_kit import held, settle


def record_after_an_ending(make, ends=True):
    _, ana, ben, _ = pair(make)
    first = ana.say("@ben", *[f"old {it}" for it in range(6)])
    record = first[-1]["record"]
    settle(ben)
    if ends:
        ben.must("leave", "@ana")
    settle(ana)
    now = ana.say("@ben", *[f"new {it}" for it in range(12)])[0]["group"]
    done = ana.run("delete", "@ben", record)
    settle(ben)
    kept = [it for it in held(ben, now) if it.startswith("new")]
    expect("RP1", ("" if ends else "control: ") + "`delete @PERSON RECORD` deletes no other message", len(kept) == 12, f"exit {done.code}; Ben has {len(kept)} of the 12 later messages")


def control_with_no_ending(make):
    record_after_an_ending(make, False)


main(control_with_no_ending, record_after_an_ending)
