"""The clients' wall clock. It can leap with the nodes', as when the machine that has them all is resumed."""

import math
import time as system

leap_at, leap_s = math.inf, 0


def time() -> float:
    now = system.time()
    return now + leap_s if now >= leap_at else now
