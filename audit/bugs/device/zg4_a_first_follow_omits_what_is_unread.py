"""ZG4: as a linked device's first command, `read --new --follow` never shows the unread history, and `chat` shows it but leaves it unread."""
import fcntl, os, pty, select, struct, subprocess, termios, time
from kit import expect, main
from xd_kit import settle
from zg_kit import badges, link, start

def screen(phone, *words):
    master, slave = pty.openpty()
    fcntl.ioctl(slave, termios.TIOCSWINSZ, struct.pack("HHHH", 40, 100, 0, 0))
    process = subprocess.Popen([*map(str, phone.command), *words], stdin=slave, stdout=slave, stderr=slave, env=phone.clock.environment | {"TERM": "xterm"},
        start_new_session=True, preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
    out, end = b"", time.time() + 6
    while time.time() < end:
        if select.select([master], [], [], 0.2)[0]:
            out += (part := os.read(master, 65536))
            if b"\x1b[6n" in part: os.write(master, b"\x1b[1;1R")
    os.write(master, b"\x03"); time.sleep(1); process.kill(); process.wait()
    return out.decode(errors="replace")
def scene(make, is_first):
    _, ana, ben, group = start(make)
    for n, words in enumerate([["read", group, "--new", "--follow"], ["chat", group]]):
        ana.must("read", group, "--all"); ben.say(group, f"berth{n}", *[f"line {it}" for it in range(100 * n)])
        laptop = link(ana, f"laptop{n}")
        if not is_first: laptop.must("status")
        shown = screen(laptop, *words); settle(laptop, ana)
        expect("Q38", ("" if is_first else "control, after a `status`: ") + f"`{words[0]}` shows what is unread", f"berth{n}" in shown, f"then unread: laptop {badges(laptop)}, phone {badges(ana)}")
def control(make): scene(make, False)
def first(make): scene(make, True)
main(control, first)
