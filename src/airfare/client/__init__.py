"""The sender's library. docs/api.md shows it in use."""

from airfare.client.errors import ClientError, Closed, Rejected, Unreachable
from airfare.client.http import Client
from airfare.client.sender import Refused, Sender
from airfare.client.sending import send

__all__ = ["Client", "ClientError", "Closed", "Refused", "Rejected", "Sender", "Unreachable", "send"]
