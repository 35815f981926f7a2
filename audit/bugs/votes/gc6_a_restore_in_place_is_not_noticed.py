"""GC6: on loopback, a restore that skips unchanged files, as `rsync -a --delete` does, resumes unasked."""

import shutil
import signal
import sys
import time

sys.path.insert(0, "audit/promises")
import kit
from kit import Phone, expect, main, note, within

kit.audit_relays.has_list_lifetimes = lambda _: False


def mirror(source, target):
    """Copies the files whose size or time differs, and deletes those that the source lacks."""
    look = lambda it: it.exists() and (it.stat().st_size, it.stat().st_mtime_ns)
    for path in [it for it in target.rglob("*") if it.is_file()]:
        if look(path) != look(source / path.relative_to(target)):
            path.unlink()
    shutil.copytree(source, target, dirs_exist_ok=True, copy_function=lambda a, b: kit.Path(b).exists() or shutil.copy2(a, b))


def story(make, is_in_place):
    world = make(["east"]).start()
    (node,) = world.nodes
    world.enrol("ada")
    code = world.invite("ada", "--another-device").out.strip()
    time.sleep(2)
    node.process.send_signal(signal.SIGSTOP), node.back_up(), node.mend()
    thief = Phone(world, "thief").enrol(code)
    world.order("revoke", thief.device)
    node.kill()
    if not is_in_place:
        shutil.rmtree(node.data)
    mirror(node.old_disks[0], node.data)
    node.start()
    expect("D3", "a restored relay waits for the operator", not within(15, node.ready))
    answer = Phone(world, "again").run("enrol", "--region", "east", code)
    expect("P15", "the revoked device's invitation does not work again", answer.code != 0, answer)


def in_place(make):
    story(make, True)


def control(make):
    story(make, False)


main(in_place, control)
