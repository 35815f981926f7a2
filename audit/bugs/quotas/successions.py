#!/usr/bin/env python3
"""Small groups whose admins leave, remove each other and lose phones at once, with nobody staying online. [SEED=1] [SECS=200]"""
import random
from concurrent.futures import ThreadPoolExecutor
from common import *


def rounds(make):
    w, end, n = make(THREE).start(), time.time() + int(os.environ.get("SECS", 200)), 0
    while time.time() < end:
        n += 1
        r, story = random.Random(int(os.environ.get("SEED", 1)) * 1000 + n), []
        names = [f"{c}{c}{chr(96 + n % 26 + 1)}{n}" for c in "abcde"]
        phones = w.enrol(*names[:4]); code = w.invite(names[4]).out.strip()
        groups = []
        for i in range(5):
            people = r.sample(names[1:], r.randint(2, 4))
            groups.append(g := phones[0].must("create", f"g{i}", *people)[0]["group"])
            words = ["--remove", r.choice(["anyone", "admins"]), *(f"--promote={p}" for p in people if r.random() < 0.35)]
            phones[0].must("policy", g, *words); story.append((g, people, words))
        for p in phones: p.must("status")
        def plan(p):
            other = lambda: r.choice([it for it in names if it != p.name])
            return [(r.random() < 0.5, r.choice([["leave", g], ["remove", g, other()], ["remove", g, other()], ["remove", g, names[4]], ["add", g, other()], ["policy", g, "--demote", r.choice(names)], ["policy", g, "--promote", other()], ["rename", g, f"r{k}{p.name}"], ["send", g, f"{p.name}.{k}"]])) for k, g in enumerate(r.choices(groups, k=8))]
        def play(p, steps):
            for off, words in steps:
                x = offline(p, *words) if off else p.run(*words, timeout=4)
                story.append((words[1], p.name, words[0], *words[2:], "off" * off, x.code))
        with ThreadPoolExecutor(4) as pool:
            jobs = [pool.submit(play, p, plan(p)) for p in phones]
            time.sleep(r.uniform(0, 2)); victim, how = r.choice(phones), r.choice(["revoke", "offboard", "recover", "enrol", "close", "kill"])
            story.append((None, how, victim.name))
            if how == "revoke": w.order("revoke", victim.device)
            if how in ("offboard", "close"): w.order("offboard", victim.name if how == "offboard" else names[4])
            if how in ("revoke", "offboard", "recover"): phones.remove(victim)
            if how == "recover": phones.append(Phone(w, victim.name + "+").enrol(w.invite(victim.name, "--recovery").out.strip()))
            if how == "enrol": phones.append(Phone(w, names[4]).enrol(code))
            if how == "kill": w.nodes[0].kill(), time.sleep(1), w.start()
            [job.result() for job in jobs]
        for _ in range(2): last = [p.run("status", timeout=8) for p in phones]
        faults = [(None, p.name, str(x)) for p, x in zip(phones, last) if x.code or x.lines[0]["queued"] and False]
        inside = {p: {it["group"]: it["status"] for it in p.run("groups").lines} for p in phones}
        for g in groups:
            members = [p for p in phones if inside[p].get(g) == "member"]
            sent = {p: p.run("send", g, f"last {p.name}", timeout=15) for p in members}
            faults += [(g, p.name, str(x)) for p, x in sent.items() if x.code and not (x.code == 3 and any(s[:3] == (g, p.name, "leave") for s in story))]
            members = [p for p in members if sent[p].code == 0]
            for p in phones:
                entries = p.read(g, 8) if g in inside[p] else []
                faults += [(g, p.name, e) for e in entries if e["kind"] in ("alarm", "gap", "undecryptable", "unknown")]
                faults += [(g, p.name, "lacks", q.name) for q in members if p in members and not any(e.get("text") == f"last {q.name}" for e in entries)]
            views = [p.must("show", g)[0] for p in members]
            if len({json.dumps([v.get(k) for k in ("name", "members", "policy", "awaited")]) for v in views if v["epoch"] == views[-1]["epoch"]}) > 1: faults.append((g, "differ", views))
            for v in views[-1:]:
                roll = json.dumps([v["members"], v.get("awaited")])
                for s in story:
                    gone = s[0] == g and s[-1] == 0 and {"remove": s[3], "leave": s[1]}.get(s[2])
                    if gone and f'"{gone}"' in roll and not any(t[0] == g and t[2:4] == ("add", gone) for t in story): faults.append((g, "is still in", gone, roll))
        for p in phones:
            if (x := p.run("status", timeout=8)).code or x.lines[0]["queued"]: faults.append((None, p.name, "still queued", str(x)))
        expect("Q5 P14 D45 D76 D96 Q172", f"round {n}", not faults, [*faults[:3], [s[1:] for s in story if s[0] in (None, faults[0][0]) or not faults[0][0] and s[1] == faults[0][1]]] if faults else "")


main(rounds)
