#!/usr/bin/env python3
"""YA2: one read that fails while a relay starts makes it cut off its sound log, in place, at that point.

The disk fault is a preloaded library, like audit/bugs/leads/disk.c. It fails one read with EIO, once, and changes no byte.
"""
import os, random, subprocess, time

from xc_kit import cluster, group_of, log
from kit import THREE, expect, main, within

FAULT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int fails(int fd, size_t bytes, off_t at) {
  static int has_failed;
  char link[40], name[512] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (has_failed || at + bytes <= atol(getenv("BAD_OFFSET")) || readlink(link, name, 511) < 0 || !strstr(name, ".raftlog")) return 0;
  return has_failed = 1, errno = EIO;
}
#define WRAP(name) ssize_t name(int f, void *b, size_t n, off_t o) { \
  return fails(f, n, o) ? -1 : ((ssize_t (*)(int, void *, size_t, off_t))dlsym(RTLD_NEXT, #name))(f, b, n, o); }
WRAP(pread) WRAP(pread64)
"""


def scene(make, regions, offset):
    world = cluster(make, regions, 1).start()
    library = world.folder / "fault.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-", "-ldl"], input=FAULT, text=True, check=True)
    ana, ben = world.enrol("ana", "ben")
    group, sent = group_of(ana, "dock", ben), [f"{n} {random.randbytes(1000).hex()}" for n in range(100)]
    for n in range(0, 100, 10):
        ana.say(group, *sent[n : n + 10])
    time.sleep(1)
    for node in world.nodes:
        node.kill()
    last = next(world.nodes[0].data.rglob("*.raftlog")).read_bytes().rstrip(b"\0")[-20_000:-19_000]
    for node in world.nodes:
        plain, node.clock.environment = node.clock.environment, os.environ | dict(LD_PRELOAD=str(library), BAD_OFFSET=str(offset))
        node.start()
        node.clock.environment = plain
    time.sleep(3)
    for node in world.nodes:
        node.kill()
        node.start()
    is_back = within(30, lambda: all(it.ready() for it in world.nodes))
    said = [it.split("Z ", 1)[-1].strip()[:130] for it in log(world.nodes[0]).splitlines() if "damaged" in it]
    expect("D7", "no sound log is called damaged", not said, said[:1])
    sizes = [(str(it.relative_to(world.nodes[0].data)), it.stat().st_size) for it in world.nodes[0].data.rglob("*.raftlog")]
    is_kept = any(last in it.read_bytes() for it in world.nodes[0].data.rglob("*.raftlog"))
    expect("P1", "the disk still has the log's end, if only set aside", is_kept, sizes)
    expect("D3", "the cluster resumes at the next start", is_back, "" if is_back else world.admin("status"))
    expect("P9", "Ben reads the 100 confirmed messages", (got := ben.texts(group, 5)) == sent, f"{len(got)} of 100")


def control_no_read_fails(make):
    scene(make, THREE, 1 << 40)


def control_the_first_read_fails(make):
    scene(make, THREE, 0)


def three_relays(make):
    scene(make, THREE, 100_000)


def one_relay(make):
    scene(make, ["east"], 100_000)


main(control_no_read_fails, control_the_first_read_fails, three_relays, one_relay)
