#!/usr/bin/env python3
"""JE3 (N514 still shows): a command that has done its work dies of SIGABRT as it exits, with no error.

It only pauses two threads, as a busy machine may.
"""
import os, subprocess
import kit
from shared.people import gather

PAUSES = r"""
#include <stdlib.h>
#include <unistd.h>
#include <sys/syscall.h>
int bind(int socket, const void *address, unsigned size) { usleep(atoi(getenv("DIAL_US"))); return syscall(SYS_bind, socket, address, size); }
__attribute__((destructor)) static void last(void) { usleep(atoi(getenv("EXIT_US"))); }
"""


def paused(make):
    w = make(kit.THREE).start()
    ana, ben = w.enrol("ana", "ben")
    g, library = gather(ana, "quay", ben), w.folder / "pauses.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=PAUSES, text=True, check=True)
    for promise, dial, end in ("D55 D56 D57", 600, 1000), ("control", 0, 0), ("control", 600, 0):
        environment = os.environ | dict(LD_PRELOAD=f"{library}", DIAL_US=f"{dial}000", EXIT_US=f"{end}000")
        for words in ["cancel", g], ["send", "--no-wait", g, f"{dial} {end}"]:
            answers = [kit.call([*ana.command, "--json", *words], environment) for _ in range(4)]
            kit.expect(promise, f"`{words[0]}`, dial paused {dial} ms, exit {end} ms: a documented code", all(it.code >= 0 for it in answers), [it.code for it in answers])
    ana.must("status")
    kit.expect("control", "every one of those messages is delivered", len(ben.texts(g)) == 12)


kit.main(paused)
