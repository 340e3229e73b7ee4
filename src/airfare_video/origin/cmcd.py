"""What players and the origin tell each other: CMCD (CTA-5004) in requests, and CMSD (CTA-5006) in responses."""

import re
from collections.abc import Mapping

_MEMBER = re.compile(r'([a-z][\w.-]*)(?:=("(?:[^"\\]|\\.)*"|[^,]*))?')
MAX_SID = 64


def session_id(query: Mapping[str, str], headers: Mapping[str, str]) -> str:
    """The player's `sid`, sent either way; empty if it sends none."""
    members = dict(_MEMBER.findall(headers.get("CMCD-Session") or query.get("CMCD", "")))
    return str(members.get("sid", "")).strip('"')[:MAX_SID]


def advice(max_bitrate_kbps: int) -> dict[str, str]:
    """dash.js ignores an entry that has no name."""
    return {"CMSD-Dynamic": f'"airfare";mb={max_bitrate_kbps}'}
