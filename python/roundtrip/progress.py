"""Shows the progress of a job's current phase in one line of stderr, in a terminal or a notebook."""

import sys
from typing import Any

BAR_WIDTH = 20
# A longer line would wrap in a narrow terminal, where a carriage return could not replace it.
LINE_WIDTH_MAX = 79


class ProgressBar:
    def __init__(self) -> None:
        self._line = ""

    def show_status(self, status: dict[str, Any]) -> None:
        share = status["phase_progress"]
        if status["range_count"] > 0:
            share = status["finished_range_count"] / status["range_count"]
        step = status["phase"] if status["state"] == "running" else status["state"]
        line = f"[{'#' * int(BAR_WIDTH * share):{BAR_WIDTH}}] {share:4.0%} {step} {status['reason']}"[
            :LINE_WIDTH_MAX
        ]
        if line != self._line:
            print(f"\r{line:{len(self._line)}}", end="", file=sys.stderr, flush=True)
        self._line = line

    def close(self) -> None:
        if self._line:
            print(file=sys.stderr)
