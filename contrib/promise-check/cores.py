"""Each scene has cores of its own. Checks that run side by side take turns at them, by locking a file for each."""

import contextlib
import fcntl
import os
import pathlib
import tempfile
import time
from typing import Iterator


@contextlib.contextmanager
def taken(count: int) -> Iterator[list[str]]:
    """Wait for so many cores, or for all that there are. Give the words that run a command on them."""
    allowed = sorted(os.sched_getaffinity(0))
    mine: list[int] = []
    folder = pathlib.Path(tempfile.gettempdir()) / f"promise-cores-{os.getuid()}"
    folder.mkdir(mode=0o700, exist_ok=True)
    with contextlib.ExitStack() as held:
        files = {core: held.enter_context(open(folder / str(core), "a")) for core in allowed}
        with open(folder / "turn", "a") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)
            while len(mine) < min(count, len(allowed)):
                for core, file in files.items():
                    if core not in mine and len(mine) < count:
                        with contextlib.suppress(BlockingIOError):
                            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                            mine.append(core)
                time.sleep(0.05)
        yield ["taskset", "-c", ",".join(map(str, mine))]
