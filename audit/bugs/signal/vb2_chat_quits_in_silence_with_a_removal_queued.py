"""VB2: `chat` does not end as if all were done while a removal that was typed there is still queued."""

import re
import time

from common import Chat, Link, expect, main, pair


def quit_after(make, line, is_cut):
    world, ana, ben, group = pair(make)
    link = Link(ana, 80)
    chat = Chat(ana, group)
    link.loss = int(is_cut)
    chat.type(line + "\r")
    time.sleep(0.3)
    before = len(chat.screen)
    chat.paste("\4")
    code = chat.process.wait(40)
    time.sleep(0.3)
    last = chat.screen[before:].decode(errors="replace")
    return ben, group, code, bool(re.search("not sent yet|queued|hawser:", last))


def removal(make, is_cut):
    ben, group, code, is_told = quit_after(make, "/remove ben", is_cut)
    is_out = ben.must("groups")[0]["status"] == "removed"
    name = "with no signal" if is_cut else "control, with a signal"
    expect("D55", f"{name}: the removal is done, or chat says that it is not", is_out or code != 0 or is_told, f"exit {code}, out {is_out}, told {is_told}")


def control(make):
    removal(make, False)


def message(make):
    _, _, _, is_told = quit_after(make, "hello", True)
    expect("Q30", "control, a message with no signal: chat says that it is not sent", is_told)


def no_signal(make):
    removal(make, True)


main(control, message, no_signal)
