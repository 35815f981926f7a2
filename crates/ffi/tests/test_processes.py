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
    async def test_a_forked_child_does_not_keep_a_killed_parents_folder(self, relays):
        """Bug FB8."""
        await run(
            relays,
            """
            import signal
            async def use():
                client = await open_client()
                await client.catch_up()
                return client
            wait, done = os.pipe()
            if (parent := os.fork()) == 0:
                os.close(done)
                client = asyncio.run(use())
                if os.fork() == 0:
                    os.read(wait, 1)
                os.kill(os.getpid(), signal.SIGKILL)
            assert os.waitpid(parent, 0)[1] == signal.SIGKILL
            asyncio.run(asyncio.run(use()).stop())
            """,
        )

    @scene
    async def test_an_open_that_is_cancelled_as_it_ends_leaves_no_client(self, relays):
        """Bug VA12. The library has answered, and the task has yet to take that."""
        await run(
            relays,
            """
            import pathlib
            def is_open():
                for it in pathlib.Path("/proc/self/fd").iterdir():
                    try:
                        yield it.readlink().name == "device.lock"
                    except FileNotFoundError:
                        pass
            async def main():
                loop, opening = asyncio.get_running_loop(), asyncio.ensure_future(open_client())
                wake = loop.call_soon_threadsafe
                def cancel_if_ready(callback, future, is_pending):
                    wake(callback, future, is_pending)
                    if not is_pending:
                        wake(opening.cancel)
                loop.call_soon_threadsafe = cancel_if_ready
                await asyncio.wait([opening])
                assert opening.cancelled()
                while any(is_open()):
                    await asyncio.sleep(0.01)
            asyncio.run(main())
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
