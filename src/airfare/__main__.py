"""The entry point of the `airfare` command."""

import signal
import sys


def main() -> None:
    if sys.argv[1:2] == ["relay"]:  # Loading the commands takes 0.2 s, in which SIGHUP would end the relay.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
    from airfare import cli

    cli.main()


if __name__ == "__main__":
    main()
