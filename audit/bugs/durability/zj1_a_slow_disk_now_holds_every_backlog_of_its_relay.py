"""ZJ1: one relay of seven has a disk that takes 400 ms for each read. A device that catches up through it.

Caches are the defaults, but for `recent_mib = 0`, which stands for history older than the last 256 MiB.
The other relays refuse the device only for its first second, so it is free to leave. FAULTS lists "read_ms sync_ms".
The controls are a sound disk, and 598afa08.
"""
import base64, os, subprocess, threading, time
from pathlib import Path
from restores.za_kit import cluster, expect, gather, main, note
from xe_kit import drop

def story(make):
    world = cluster(make, ["east"] * 5 + ["west", "south"], 1, dict(threads=dict(gateways=1, workers=1), archive=dict(seal_age_s=3, seal_kib=int(os.environ.get("SEAL_KIB", 200)), recent_mib=0)))
    sick, knob, shim = world.nodes[1], world.folder / "slow", world.folder / "slow_reads.so"
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("slow_reads.c"), "-ldl"], check=True)
    e = sick.clock.environment
    sick.clock.environment = e | dict(LD_PRELOAD=f"{e['LD_PRELOAD']} {shim}", SLOW_FILE=str(knob))
    world.start()
    faults = os.environ.get("FAULTS", "0 0,400 0,400 400,1500 0").split(",")
    ana, *readers = world.enrol("ana", *[f"r{i}" for i in range(len(faults))])
    groups = [gather(ana, f"quay{it.name}", it) for it in readers]
    said = [f"{i} " + base64.b64encode(os.urandom(3000)).decode() for i in range(900)]
    for group in groups:
        ana.say(group, *said)
    time.sleep(6)
    for reader, group, fault in zip(readers, groups, faults):
        drop(*[f"ip daddr {n.host} {p} dport 7400 reject #" for n in world.nodes if n is not sick for p in ("tcp", "udp")])
        knob.write_text(fault), time.sleep(1)
        threading.Timer(1, drop).start()
        got = reader.run("read", group, "--all", timeout=60, limit=60)
        texts = [it["text"] for it in got.lines if it["kind"] == "message"]
        expect("D212", f"reads and syncs of {fault} ms: 3.6 MB are read within 5 s", texts == said and got.seconds < 5,
               f"{len(texts)} of {len(said)} in {got.seconds:.1f} s, exit {got.code}, load {os.getloadavg()[0]:.0f}")
        time.sleep(1)

main(story)
