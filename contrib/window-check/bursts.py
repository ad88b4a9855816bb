"""Scenes with more mail than a node takes."""

import concurrent.futures
import contextlib
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from typing import Iterator

from network import host, until
from scenes import Stage, scene

PYZOR_PORT, CHECKS_PER_S, SAMPLE = 24441, 4000, 400


@contextlib.contextmanager
def checks(s: Stage, n: int) -> Iterator[dict[str, float]]:
    """Send Pyzor checks of new digests. Give the time at which each was answered as counted."""
    counted, said, done = dict[str, float](), Counter[str](), threading.Event()

    def send() -> None:
        link, sent, began = socket.socket(type=socket.SOCK_DGRAM), dict[int, str](), time.time()
        link.setblocking(False)
        while not done.wait(0.01):
            for _ in range(min(100, int((time.time() - began) * CHECKS_PER_S) - said["sent"])):
                said["sent"] += 1
                thread = 1024 + said["sent"] % 64000
                sent[thread] = s.dice.randbytes(20).hex()
                link.sendto(f"Op: check\nOp-Digest: {sent[thread]}\nThread: {thread}\nPV: 2.1\n\n".encode(), (host(n), PYZOR_PORT))
            with contextlib.suppress(BlockingIOError):
                while True:
                    answer = dict(line.split(": ", 1) for line in link.recv(2000).decode().splitlines() if line)
                    said[answer["Diag"][:40]] += 1
                    if answer["Diag"] == "OK":
                        counted[sent[int(answer["Thread"])]] = time.time()

    sender = threading.Thread(target=send)
    sender.start()
    yield counted
    done.set()
    sender.join()
    s.net.say(f"   {dict(said)}")


def expect_counted(s: Stage, n: int, counted: dict[str, float]) -> None:
    """Wait for the backlog. Then ask for the tallies of the last digests, and of a sample."""
    began = time.time()
    until("the backlog is worked off", lambda: not any((s.net.data(n) / "backlog.v1").glob("*")), 400, 1)
    s.net.say(f"   the backlog is gone after {time.time() - began:.0f} s")
    s.mail.recover()
    s.wait(0.5)
    digests = list(counted)

    def tally(digest: str) -> None:
        code, page = s.net.call(s.net.nodes[n - 1], f"/v1/items/{digest}/tally")
        s.mail.record.checks[digest] = page["count"] if code == 200 and not page["stale"] else None

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(tally, digests[-SAMPLE:] + s.dice.sample(digests, min(len(digests), 3 * SAMPLE))))


@scene
def backlog(s: Stage) -> None:
    """A node gets four times its quota of Pyzor checks. It is killed again and again, loses power, and has a full disk."""
    net, (n,) = s.net, s.some(1)
    net.stop(n, how=signal.SIGTERM)
    settings = net.folder / f"n{n}/node.toml"
    before, after = settings.read_text().split("[pyzor]")
    settings.write_text(before + "[pyzor]" + after.replace("listen = ''", f"listen = '{host(n)}:{PYZOR_PORT}'", 1))
    net.run(n)
    s.mail.recover()
    with s.fault("check, and kill", [n]), checks(s, n) as counted:
        for _ in range(3):
            time.sleep(s.dice.uniform(6, 9))
            net.stop(n)
            net.run(n)
    for _ in range(3):
        time.sleep(s.dice.uniform(2, 4))
        net.stop(n)
        net.run(n)
    expect_counted(s, n, counted)

    with s.fault("check, and cut the power of", [n]), checks(s, n) as counted:
        time.sleep(8)
        cut_at = time.time()
        net.unplug(n)
    net.run(n)
    expect_counted(s, n, {digest: at for digest, at in counted.items() if at < cut_at - 1.5})

    with s.fault("check, and fill the disk of", [n]), checks(s, n) as counted:
        time.sleep(4)
        subprocess.run(["dd", "if=/dev/zero", f"of=d{n}/filler", "bs=64k"], cwd=net.folder, capture_output=True)
        time.sleep(8)
        net.stop(n)
    (net.folder / f"d{n}/filler").unlink()
    net.run(n)
    expect_counted(s, n, counted)
