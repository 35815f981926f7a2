"""`hawser chat` sends other words than were typed or pasted, and stops in the middle of a paste."""

import threading
import time

from common import Chat, expect, main, pair, within


def alters_words(make):
    _, ana, ben, group = pair(make)
    chat = Chat(ana, group)

    def sent(keys):
        before = len(ben.texts(group))
        chat.type(keys)
        time.sleep(1.5)
        return ben.texts(group)[before:]

    for statement, keys, wanted in [
        ("control: cells that are parted by spaces stay apart", "bay 4 12\r", ["bay", "4", "12"]),
        ("cells from a spreadsheet, parted by tabs, stay apart", "bay\t4\t12\r", ["bay", "4", "12"]),
        ("control: lines that end with CR stay apart", "berth 4\r12 boxes\r", ["berth", "4", "12", "boxes"]),
        ("lines that end with LF stay apart", "berth 4\n12 boxes\r", ["berth", "4", "12", "boxes"]),
        ("control: a Malayalam line goes as typed", "കപ്പൽ വന്നു\r", ["കപ്പൽ", "വന്നു"]),
        ("so does the same line after one that ends with a virama", "ഇത്\rകപ്പൽ വന്നു\r", ["ഇത്", "കപ്പൽ", "വന്നു"]),
        ("control: a Hindi line goes as typed", "कल आना\r", ["कल", "आना"]),
        ("so does the same line after Backspace has erased a half letter", "स्\x7fकल आना\r", ["कल", "आना"]),
    ]:
        got = sent(keys)
        expect("VA1", statement, " ".join(got).split() == wanted, got)


def holds_a_paste(make):
    _, ana, ben, group = pair(make)
    for count, what in [(10, "control: 600 bytes"), (25, "1,500 bytes")]:
        chat, lines = Chat(ana, group), [f"n{count} {n} {'word ' * 10}.".strip() for n in range(count)]
        threading.Thread(target=chat.paste, args=["\r".join(lines) + "\r"], daemon=True).start()
        got = lambda: [it for it in ben.texts(group) if it in lines]  # noqa: E731
        expect("VA2", f"{what} that are pasted are all sent in 20 s", within(20, lambda: got() == lines), f"{len(got())} of {count} lines")
        chat.process.kill()


main(alters_words, holds_a_paste)
