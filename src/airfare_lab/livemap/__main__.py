"""The page's server, as the launcher starts it: with its brief on standard input."""

import socket
import sys

import msgspec
import uvloop

from airfare_lab.livemap.brief import Brief
from airfare_lab.livemap.server import Server


async def main(brief: Brief) -> None:
    await Server(brief).run(socket.socket(fileno=brief.listener_fd))


uvloop.run(main(msgspec.json.decode(sys.stdin.buffer.read(), type=Brief)))
