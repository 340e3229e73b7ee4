"""Usage: throttle.py PID SHARE. Lets a process run for only that share of every 40 ms, like a slower processor."""

import os
import signal
import sys
import time

PERIOD_S = 0.04

if __name__ == "__main__":
    pid, share, parent = int(sys.argv[1]), float(sys.argv[2]), os.getppid()
    while os.getppid() == parent:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PERIOD_S * (1 - share))
        os.kill(pid, signal.SIGCONT)
        time.sleep(PERIOD_S * share)
