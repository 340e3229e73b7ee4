"""Signs the receipts that senders carry. A receipt can repair a home's copy, but it never counts toward a quorum."""

import hmac
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections.abc import Sequence

from msgspec import DecodeError, msgpack

from airfare.protocol.encoding import encode
from airfare.protocol.ledger.book import Receipt

MAC_BYTES = 16

_decode = msgpack.Decoder(Receipt).decode


class Notary:
    def __init__(self, home: str, keys: Sequence[bytes]) -> None:
        """The first of the `keys` signs, and any of them verifies."""
        self._keys = [hmac.digest(key, f"receipts of {home}".encode(), "sha256") for key in keys]

    def sign(self, receipt: Receipt) -> str:
        data = encode(receipt)
        return urlsafe_b64encode(_mac(self._keys[0], data) + data).rstrip(b"=").decode()

    def check(self, text: str | None, stream: str) -> Receipt | None:
        """Returns None unless this home signed the receipt, and for a stream of this name before or after a rename."""
        if not text:
            return None
        try:
            signed = urlsafe_b64decode(text + "==")
            mac, data = signed[:MAC_BYTES], signed[MAC_BYTES:]
            receipt = _decode(data) if any(hmac.compare_digest(mac, _mac(key, data)) for key in self._keys) else None
        except (ValueError, DecodeError):
            return None
        row = receipt and receipt.row
        return receipt if row and (stream in (row.name, row.former_name) or stream == row.name_aside) else None


def _mac(key: bytes, data: bytes) -> bytes:
    return hmac.digest(key, data, "sha256")[:MAC_BYTES]
