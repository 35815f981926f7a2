"""The generated Python in programs that exit, fork and change directory."""

import subprocess
import sys
import textwrap
import unittest

from test_bindings import scene

PRELUDE = """
import asyncio, os, sys
from hawser import Client, HawserError, Secret
def open_client(folder=sys.argv[1]):
    return Client.open(folder, Secret.KEY_FILE(sys.argv[2]))
"""


async def run(relays, program):
    """Runs a program on a new device. An exit code other than 0 is a failure."""
    await relays.enrol_bot("ada")
    command = [sys.executable, "-c", PRELUDE + textwrap.dedent(program), relays.home("ada"), relays.key_file]
    subprocess.run(command, check=True, timeout=120)


class Processes(unittest.TestCase):
    @scene
    async def test_a_program_exits_cleanly_while_a_wakeup_is_under_way(self, relays):
        """Bug O3. The thread for wake-ups is still in Python as the interpreter ends."""
        await run(
            relays,
            """
            import threading, time
            async def main():
                client, loop = await open_client(), asyncio.get_running_loop()
                wake = loop.call_soon_threadsafe
                def wake_and_linger(*args):
                    wake(*args)
                    while stopping and threading.get_ident() != threading.main_thread().ident:
                        time.sleep(0.001)
                stopping, loop.call_soon_threadsafe = [], wake_and_linger
                class Slow:
                    def __del__(self, sleep=time.sleep):
                        sleep(0.1)
                sys.modules["slow"] = Slow()
                waiting = asyncio.ensure_future(client.stop())
                await asyncio.sleep(0)
                stopping.append(True)
                await asyncio.wait([waiting], timeout=1)
            asyncio.run(main())
            """,
        )

    @scene
    async def test_a_forked_child_is_refused_and_does_not_keep_the_folder(self, relays):
        """Bug O8."""
        await run(
            relays,
            """
            async def use():
                client = await open_client()
                await client.me()
                return client
            client, (wait, done) = asyncio.run(use()), os.pipe()
            if (child := os.fork()) == 0:
                os.close(done)
                os.read(wait, 1)
                try:
                    asyncio.run(asyncio.wait_for(use(), 60))
                except HawserError.Stopped as error:
                    os._exit("forked" not in str(error))
                os._exit(1)
            asyncio.run(client.stop())
            asyncio.run(asyncio.run(use()).stop())
            os.close(done)
            assert os.waitpid(child, 0)[1] == 0
            """,
        )

    @scene
    async def test_a_client_on_a_relative_path_outlasts_a_change_of_directory(self, relays):
        """Bug VA11."""
        await run(
            relays,
            """
            async def main():
                os.chdir(os.path.dirname(sys.argv[1]))
                client = await open_client("ada")
                await client.me()
                os.chdir("/")
                await client.create_group("Quay")
                await client.stop()
            asyncio.run(main())
            """,
        )
