#!/usr/bin/env python3
"""ZA4: if one `statx` of the log's file fails as a relay starts, the relay takes its sound log for damaged.

The disk fault is a preloaded library, as in YA2. It fails one call with EIO, once, and changes no byte.
"""
import os
import random
import subprocess
import time

from za_kit import THREE, crew, expect, log, main, within

FAULT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
int statx(int d, const char *path, int flags, unsigned mask, void *out) {
  static int has_failed;
  if (!has_failed && path && strstr(path, getenv("BAD_FILE"))) return has_failed = 1, errno = EIO, -1;
  return ((int (*)(int, const char *, int, unsigned, void *))dlsym(RTLD_NEXT, "statx"))(d, path, flags, mask, out);
}
"""


def scene(make, regions, bad_file):
    world, group, ana, ben = crew(make, regions, "ana", "ben")
    library, first = world.folder / "fault.so", world.nodes[0]
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-o", library, "-", "-ldl"], input=FAULT, text=True, check=True)
    sent = [f"{n} {random.randbytes(1000).hex()}" for n in range(100)]
    for n in range(0, 100, 10):
        ana.say(group, *sent[n : n + 10])
    time.sleep(1)
    for node in world.nodes:
        node.kill()
    whole = next(first.data.rglob("*.raftlog")).read_bytes().rstrip(b"\0")
    for node in world.nodes:
        plain, node.clock.environment = node.clock.environment, os.environ | dict(LD_PRELOAD=str(library), BAD_FILE=bad_file)
        node.start()
        node.clock.environment = plain
    time.sleep(3)
    for node in world.nodes:
        node.kill()
        node.start()
    is_back = within(20, lambda: all(it.ready() for it in world.nodes))
    said = [it.split("Z ", 1)[-1].strip()[:130] for it in log(first).splitlines() if "is damaged" in it]
    expect("D7", "no sound log is called damaged", not said, said[:1])
    files = {str(it.relative_to(first.data)): it.read_bytes() for it in first.data.rglob("*.raftlog")}
    is_kept = any(it.startswith(whole) for it in files.values())
    sizes = {name: len(it.rstrip(b"\0")) for name, it in files.items()}
    expect("P1", "the disk still has the whole log, if only set aside", is_kept, f"it had {len(whole)} bytes: {sizes}")
    expect("D3", "the cluster resumes at the next start", is_back)
    expect("P9", "Ben reads the 100 confirmed messages", (got := ben.texts(group, 5)) == sent, f"{len(got)} of 100")


def control_no_call_fails(make):
    scene(make, THREE, "no such file")


def three_relays(make):
    scene(make, THREE, ".raftlog")


def one_relay(make):
    scene(make, ["east"], ".raftlog")


main(control_no_call_fails, three_relays, one_relay)
