"""Samples the whole machine's stacks with perf, kernel included, and adds them up by role."""

import re
import subprocess
from collections import Counter
from collections.abc import Callable
from pathlib import Path

HERTZ = 199
MODULE = "tallyfold.org/tallyfold/"
# Every role calls these, so their time goes to their callers.
HELPERS = re.compile(r"/(wire|rules|sig|evidence|overlay|roster|flow|role|params|thrift)[./]")
# The first of these that any of a stack's functions matches is its kind of work.
WORK = {
    kind: re.compile(pattern)
    for kind, pattern in {
        "interrupts": r"^asm_sysvec",
        "faults": r"^asm_exc_page_fault",
        "send": r"^(tcp|udp)_sendmsg",
        "receive": r"^(tcp|udp)_recvmsg",
        "epoll": r"^do_epoll",
        "disk": r"^(ext4|xfs|ovl|do_fsync|vfs_fsync|generic_perform_write|filemap_read)",
        "sleep": r"^(do_futex|hrtimer_nanosleep|schedule$)",
        "kernel": r"^entry_SYSCALL",
        "collector": r"^runtime\.(gcBgMark|gcDrain|gcAssist|bgsweep|bgscavenge|sweepone)",
        "malloc": r"^runtime\.mallocgc",
        "ed25519": r"25519",
        "bls": r"bls12|gnark",
        "sha": r"sha256|sha512",
        "cipher": r"gcm|/aes|crypto/tls",
        "maps": r"^(internal/runtime/maps|runtime\.map)",
        "scheduler": r"^runtime\.(schedule|findRunnable|sysmon|mcall|park_m)",
        "http": r"^net/http|encoding/json",
    }.items()
}
# The first of these that any of a stack's functions matches is its purpose.
PURPOSES = {
    purpose: re.compile(pattern)
    for purpose, pattern in {
        "interrupts": r"^asm_sysvec",
        "collector": r"^runtime\.(gcBgMark|gcDrain|gcAssist|bgsweep|bgscavenge|sweepone)",
        "syncs": r"driver\)\.sync$|wal\..*\.Sync|^(ext4|xfs)_.*sync|^iomap_dio",
        "sending": r"link\.\(\*Mesh\)\.Send",
        "own-mail": r"Peer\)\.(Observe|Screen)",
        "http": r"^net/http|^encoding/json|node/api\.|huma",
        "certificates": r"Peer\)\.certify$",
        "heads": r"core/witness\.|takeHeadBallot",
        "jury": r"core/juror\.|takeBallot|takeOffer",
        "proofs": r"plane/prover\.|takeProof",
        "updates": r"takeUpdate|takeListGossip|fetchUpdates|FindGaps|keepLapsed",
        "shelves": r"core/shelf\.",
        "counting": r"core/plane\.|(dispatch|tick)Counting",
        "heartbeats": r"Peer\)\.(hear|keepPace)$|Links\)\.(Flush|Survey)",
        "inbox": r"Peer\)\.(Receive|serve)$",
        "polling": r"link\.\(\*Mesh\)\.Poll",
        "ticks": r"driver\)\.tick$",
        "waking": r"^runtime\.(schedule|findRunnable|sysmon|mcall|park_m|mstart)|Ticker|^(do_futex|do_epoll|hrtimer_nanosleep|schedule$)",
    }.items()
}

# A Stack has the innermost function first.
Stack = list[str]


def record(samples: Path, seconds: int) -> None:
    command = ["perf", "record", "-q", "-B", "-N", "-a", "-g", "-e", "cpu-clock", "-F", str(HERTZ), "-o", str(samples), "--", "sleep", str(seconds)]
    subprocess.run(command, check=True)


def short(function: str) -> str:
    name = re.sub(r"\[.*\]|\(\*?\w+\)\.|\.abi0|\.func\d.*|-range\d.*|-fm", "", function)
    return name.rpartition("/")[2].removeprefix("runtime.")[:28]


def ours(stack: Stack) -> list[str]:
    return [short(f) for f in stack if f.startswith(MODULE) and not HELPERS.search(f.partition("[")[0])]


def work(stack: Stack) -> str:
    return next((kind for kind, pattern in WORK.items() if any(map(pattern.search, stack))), "logic")


def purpose(stack: Stack) -> str:
    """Assembly that keeps no frame pointer loses its callers, so then only the kind of work is known."""
    return next((name for name, pattern in PURPOSES.items() if any(map(pattern.search, stack))), f"({work(stack)})")


# A view names what a stack's time is charged to.
VIEWS: dict[str, Callable[[Stack], set[str]]] = {
    "purposes": lambda stack: {purpose(stack)},
    "work": lambda stack: {work(stack)},
    "packages": lambda stack: {ours(stack)[0].partition(".")[0] if ours(stack) else f"({work(stack)})"},
    "functions": lambda stack: set(ours(stack)[:1]),
    "calls": lambda stack: {short(f) for f in stack if f.startswith(MODULE)},
    "leaves": lambda stack: {short(stack[0])},
}


class Profile:
    def __init__(self, samples: Path, seconds: int, roles: dict[int, str]) -> None:
        self.seconds, self.processes = seconds, Counter(roles.values())
        self.stacks: dict[str, list[Stack]] = {}
        command = ["perf", "script", "--no-inline", "-i", str(samples), "-F", "pid,ip,sym"]
        for sample in subprocess.run(command, check=True, capture_output=True, text=True).stdout.split("\n\n"):
            pid, *frames = sample.strip().split("\n")
            if frames and (role := roles.get(int(pid))):
                self.stacks.setdefault(role, []).append([frame.strip().partition(" ")[2] for frame in frames])

    def describe(self, role: str, view: str, rows: str = "20") -> str:
        """Gives the dearest rows, in hundredths of a per cent of a core for each process."""
        counts = Counter(name for stack in self.stacks.get(role, []) for name in VIEWS[view](stack))
        scale = 1e4 / HERTZ / self.seconds / max(1, self.processes[role])
        dearest = ", ".join(f"{name} {n * scale:.0f}" for name, n in counts.most_common(int(rows)))
        return f"{role} {view}, of {len(self.stacks.get(role, [])) * scale:.0f}: {dearest}"
