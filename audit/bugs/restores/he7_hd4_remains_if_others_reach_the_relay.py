"""HE7: HD4 remains if one site cannot reach the relay with room, and anybody else connects there now and then."""

from common import *
from shared.commands import spawn, together


def story(make, label, visits):
    world = small(make, settings=dict(limits=dict(connections=4)))
    ana, bot, *crowd = together(lambda n: world.enrol(f"p{n}")[0], range(10), 3)
    group, south = ana.create("quay"), world.nodes[2]
    for it in ana, *crowd:
        it.command = ["setpriv", "--regid=51000", "--clear-groups", *it.command]
    rule = f"meta skgid 51000 ip daddr {south.host} th dport 7400 reject"
    text = f"table inet s\ndelete table inet s\ntable inet s {{ chain o {{ type filter hook output priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    own = bot.create("log")
    done = threading.Event()

    def visit():
        while visits and not done.is_set():
            process = spawn(bot, "send", own, stdin=subprocess.PIPE)
            done.wait(6), process.communicate("tick\n"), done.wait(3)

    [it.online() for it in crowd]
    (thread := threading.Thread(target=visit)).start()
    time.sleep(35)
    note("connections:", [it.connections() for it in world.nodes])
    answer = ana.run("send", group, "hello", timeout=130)
    done.set(), thread.join()
    expect("P12, D2", f"{label}a sender displaces an idle device", answer.code == 0, answer)


main(case("visited", story, "", True), case("control", story, "control, no visitor: ", False))
