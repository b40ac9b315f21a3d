"""Time dilation: dilate.c slows the clocks of all processes while a measurement runs."""

import ctypes
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

STATE_FILE_SIZE = 4096
# A wait that has begun keeps its length, and TCP measures real round trips. So the factor changes
# by at most this ratio in each step.
STEP_RATIO = 1.4
STEP_SECONDS = 0.2


def build_dilation_environment(library: Path, directory: Path) -> dict[str, str]:
    """Return the variables with which processes share one clock. It starts at the real speed."""
    path = directory / "dilation"
    path.write_bytes(bytes(STATE_FILE_SIZE))
    return {"LD_PRELOAD": str(library), "DILATION_FILE": os.fspath(path)}


class Clock:
    """The clock of all processes. `scale_kernel_timers` is called with each factor."""

    def __init__(self, factor: float, scale_kernel_timers: Callable[[float], None]) -> None:
        self.factor = factor
        self.scale_kernel_timers = scale_kernel_timers
        self.user_count = 0
        self.lock = threading.Lock()

    def apply_factors(self, factors: list[float]) -> None:
        for factor in factors:
            ctypes.CDLL(None).set_dilation(ctypes.c_double(factor))
            time.sleep(STEP_SECONDS)

    @contextmanager
    def dilate_time(self) -> Iterator[None]:
        """Slow the clock until the last of the overlapping blocks ends."""
        factors = [self.factor]
        while factors[-1] > 1:
            factors.append(max(1, factors[-1] / STEP_RATIO))
        with self.lock:
            self.user_count += 1
            if self.user_count == 1 and self.factor > 1:
                self.scale_kernel_timers(self.factor)
                self.apply_factors(factors[-2::-1])
        try:
            yield
        finally:
            with self.lock:
                self.user_count -= 1
                if self.user_count == 0 and self.factor > 1:
                    self.apply_factors(factors[1:])
                    self.scale_kernel_timers(1)
