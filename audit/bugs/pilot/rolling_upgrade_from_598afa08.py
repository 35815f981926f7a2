#!/usr/bin/env python3
"""Nine relays and three edges of 598afa08 are upgraded, rolled back and upgraded for good, under that release's load.

Beside the load, command-line devices of both releases send messages and files, and others stay away until the end.
SEED, RATE, RTT_MS (between regions), STEP_S, and LOAD=new (this release's devices play the load) vary it.
"""
import random
from concurrent.futures import ThreadPoolExecutor
from wo_kit import *

EDGES = ["east-a", "west-a", "south-a"]
STEP_S, SET_UP_S = float(os.environ.get("STEP_S", 6.2)), 20
LOAD = (NEW if os.environ.get("LOAD") == "new" else OLD).parent / "hawser-load"
WORKLOAD = """seed = {seed}
warmup_s = 2
duration_s = {duration_s}
drain_s = 20
[cluster]
nodes = [3, 3, 3]
client_rtt_ms = 30
[population]
devices = 1500
groups = 80
size_median = 15
size_max = 200
online = 0.6
[traffic]
rate = {rate}
[churn]
join = 5
leave = 2
remove = 5
rotate = 10
online_s = 60
"""
STEP = '[[fault]]\nat_s = {}\nkind = "kill"\ntarget = "any"\nfor_s = 1\n'  # strikes nothing: it makes the report give that step's stall


def there_and_back_and_there(site):
    site.tool, site.settings = OLD, "snapshot_kib = 128\ntrim_delay_s = 2\n[archive]\nseal_kib = 128\nseal_age_s = 10\n"
    site.round_trip_ms = int(os.environ.get("RTT_MS", 0))
    site.found(NINE, EDGES)
    writers = [*site.enrol("oli", region="west"), *site.enrol("ana", program=NEW)]
    away = [*site.enrol("otto", "olga", region="south"), *site.enrol("ben", program=NEW, region="west")]
    followers = [*site.enrol("ofo"), *site.enrol("nfo", program=NEW, region="south")]
    group = gather(writers[0], "quay", writers[1], *away, *followers)
    for it in followers:
        site.spawn(f"follow-{it.name}", [*it.command, "--json", "read", group, "--new", "--follow"])
    said, files, slow, over, doing = {it.name: [] for it in writers}, {}, [], threading.Event(), ["set-up"]

    def write(phone):
        n = 0
        while not over.wait(0.4):
            n, during = n + 1, doing[0]
            text = f"{phone.name} {n} {'x' * (n % 50)}."
            if n % 25 == 0:
                answer, files[text] = attach(phone, group, text, random.choice([1000, 200_000, 1_500_000]))
            elif n % 25 == 12:
                answer, text = phone.run("rotate", group, timeout=60), None
            else:
                answer = phone.run("send", group, text, timeout=60)
            said[phone.name] += [text] if text else []
            if answer.code or answer.seconds > 3:
                slow.append(f"{phone.name} {n} in '{during}': {answer}")

    steps = [("nothing", lambda: None)]
    def roll(names, program):
        steps.extend((f"{'upgrade' if program == NEW else 'roll back'} {it}", lambda it=it: site.swap(it, program)) for it in names)
    def kill():
        killed.append(max(NINE, key=lambda it: site.metric(it, "hawser_led_shards")))
        site.stop(killed[0], how=signal.SIGKILL)
    def back_up(name):
        answer = site.admin("backup", site.folder / name)
        expect("R131", f"a backup is made {name}", not answer.code, answer)
    def again():
        expect("R155", "finish-upgrade refuses", site.admin("finish-upgrade").code)
        site.start(killed[0]), site.order("wait"), back_up("midway")
    def finish():
        answer = site.admin("finish-upgrade")
        expect("R155", "finish-upgrade ends", not answer.code, answer), back_up("after")
    killed, seed = [], int(os.environ.get("SEED") or random.randrange(10**9))
    order = random.Random(seed).sample(NINE + EDGES, 12)
    roll(order[:6], NEW), steps.extend([("kill the busiest", kill), ("start it", again)]), roll(order[6:], NEW)
    roll(random.Random(seed + 1).sample(order, 12), OLD), roll(random.Random(seed + 2).sample(order, 12), NEW)
    steps.extend([("finish", finish), ("nothing", lambda: None)]), roll(["east-1", "west-a"], NEW)
    times = [1 + STEP_S * n for n in range(len(steps))]
    duration_s = int(times[-1] + 10)
    (site.folder / "workload.toml").write_text(WORKLOAD.format(seed=seed, duration_s=duration_s, rate=os.environ.get("RATE", 300)) + "".join(map(STEP.format, times)))
    note("seed", seed), back_up("before")
    site.tool, start = NEW, int(time.time()) + SET_UP_S
    load = site.spawn("load", [LOAD, "play", site.folder / "workload.toml", "--part", "0/1", "--federation", site.federation, "--start", start, "--transport", "both", "--out", site.folder / "part"])
    threads = [threading.Thread(target=write, args=[it], daemon=True) for it in writers]
    [it.start() for it in threads]
    took = []
    for at_s, (name, action) in zip(times, steps):
        time.sleep(max(0, start + at_s - time.time()))
        doing[0], began = name, time.time()
        action()
        took.append(f"began {began - start - at_s:.1f} s late, took {time.time() - began:.1f} s")
    expect("D120", "every step was taken under load", time.time() < start + duration_s and load.poll() is None)
    over.set(), [it.join() for it in threads], load.wait()
    merged = call([LOAD, "merge", site.folder / "part/summary.bin", "--out", site.folder / "report"], None)
    report = json.loads((site.folder / "report/report.json").read_text())
    expect("P1-P14", "the load's checker passes", not merged.code, f"{[report[it] for it in ('sends', 'deliveries', 'owed_at_end')]} {report['violations'][:3]}")
    judged = call([sys.executable, "-B", "audit/promises/judge.py"], None, call([LOAD, "history", site.folder / "part"], None).out)
    expect("P1-P14", "and so does the audit's", not judged.code, judged)
    stalls = [(fault["stall_ms"], name, how) for (name, _), fault, how in zip(steps, report["faults"], took)]
    for it in stalls:
        note("%6.0f ms: %s, %s" % it)
    note("load average", round(os.getloadavg()[1]), report["clients"])
    expect("D120", "no send of the load stalls for over 3 s", max(stalls)[0] <= 3000, max(stalls))
    expect("D120", "no command fails or takes over 3 s", not slow, "\n".join(slow))

    def is_whole(texts):
        return all([it for it in texts if it.startswith(name)] == own for name, own in said.items())
    for it in followers:
        lines = [json.loads(line) for line in site.log(f"follow-{it.name}").splitlines() if line.startswith("{")]
        expect("P9", f"{it.name} followed it all", is_whole([it["text"] for it in lines if it.get("kind") == "message"]), len(lines))
    away[1].command[0] = NEW
    for it in NINE[:4]:
        site.wipe(it)
    def read(it):
        expect("P9", f"{it.name}, who was away, reads it all with four relays lost", is_whole(it.texts(group, 60)) and not it.troubles(group), sum(map(len, said.values())))
        got = files_of(it, group)
        expect("Q2", f"{it.name} saves every file", got == files, [v for k, v in got.items() if files[k] != v][:2] or len(files))
    list(ThreadPoolExecutor(3).map(read, away))
    site.complaints()


main(there_and_back_and_there)
