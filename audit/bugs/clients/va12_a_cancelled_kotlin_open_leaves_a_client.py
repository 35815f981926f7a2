"""In Kotlin, `Client.open` that is cancelled as it ends leaves a running client that nothing can stop.

It needs Kotlin where `scripts/setup kotlin` puts it, or in KOTLIN_HOME.
"""

import os
import subprocess
from pathlib import Path

from common import BINARIES, call, expect, main, pair

KOTLIN = os.environ.get("KOTLIN_HOME", "target/tools/kotlin/node_modules/kotlin-compiler")
JARS = f"{KOTLIN}/lib/kotlin-stdlib.jar:{KOTLIN}/lib/kotlinx-coroutines-core-jvm.jar:/usr/share/java/jna.jar"


def cancelled_opens(make):
    world, ana, _, _ = pair(make)
    classes, sources = world.folder / "classes", [BINARIES / "bindings/hawser/hawser.kt", Path(__file__).with_name("Opens.kt")]
    subprocess.run(["bash", f"{KOTLIN}/bin/kotlinc", "-J-XX:TieredStopAtLevel=1", "-cp", JARS, "-d", classes, *sources], check=True)
    java = ["java", "-XX:ActiveProcessorCount=4", "-cp", f"{JARS}:{classes}", f"-Djna.library.path={BINARIES}/bindings"]
    left = dict(it.split() for it in call([*java, "OpensKt", ana.home, ana.command[-1]], os.environ, limit=120).out.splitlines())
    expect("VA12", "control: no client is left after 100 opens that were closed", left["closed"] == "0", left["closed"])
    expect("VA12", "control: nor after one whose wait was cancelled", left["waited"] == "0", left["waited"])
    expect("VA12", "nor after 400 opens that were cancelled", left["cancelled"] == "0", left["cancelled"])


main(cancelled_opens)
