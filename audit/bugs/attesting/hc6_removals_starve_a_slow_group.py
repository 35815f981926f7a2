#!/usr/bin/env python3
"""Every phone has a round trip of 2.5 s. One of 120 is removed each second, for 90 s. SCRIPT BIN_DIR [ROUND_TRIP_MS...]"""
import json, random, subprocess, sys, tempfile
from concurrent.futures import ThreadPoolExecutor


def run(rtt):
    with tempfile.TemporaryDirectory() as folder:
        seed, load = random.randrange(1 << 16), f"{sys.argv[1]}/hawser-load"
        with open(f"{folder}/w.toml", "w") as file:
            file.write(f"""seed = {seed}
duration_s = 100
drain_s = 120
cluster = {{ nodes = [1, 1, 1], client_rtt_ms = {rtt} }}
population = {{ devices = 130, groups = 1, size_median = 3, size_max = 3, online = 0.6 }}
traffic.rate = 1
group = [{{ name = "hall", size = 120, rate = 5 }}]
event = [{{ at_s = 5, kind = "remove", count = 90, over_s = 90, group = "hall" }}]
""")
        subprocess.run([load, "run", f"{folder}/w.toml", "--out", f"{folder}/run"], capture_output=True)
        lines = subprocess.run([load, "history", f"{folder}/run"], capture_output=True, check=True).stdout.splitlines()
    hall = [it for it in map(json.loads, lines) if it.get("name") == "hall"]
    sent = {(it["device"], it["n"]): it["t"] for it in hall if it["event"] == "send"}
    acks = [it for it in hall if it["event"] == "ack"]
    waits, times = sorted(it["t"] - sent[it["device"], it["n"]] for it in acks), sorted(it["t"] for it in acks)
    silence = max(b - a for a, b in zip(times, times[1:]))
    print("held  " if waits[-1] < 45 else "BROKEN", f" P14, H18: at {rtt} ms no message waits for half of the stream",
          f"[seed {seed}: median {waits[len(waits) // 2]:.0f} s, longest {waits[-1]:.0f} s; none was acknowledged for {silence:.0f} s]", flush=True)
    return waits[-1] < 45


with ThreadPoolExecutor() as pool:
    sys.exit(not all(list(pool.map(run, sys.argv[2:] or [2500, 200]))))
