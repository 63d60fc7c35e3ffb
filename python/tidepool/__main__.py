"""Runs the `tidepool` executable that the wheel contains."""

import os
import signal
import sys
from pathlib import Path


def main() -> None:
    # Python ignores these signals, and an ignored disposition survives exec.
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    os.execv(Path(__file__).parent / "bin" / "tidepool", ["tidepool", *sys.argv[1:]])


if __name__ == "__main__":
    main()
