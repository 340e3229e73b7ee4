"""Turns a machine into a relay: writes the mesh key and the configuration, and records whether the relay is new."""

import json
import os
import pwd
import secrets
import subprocess
import tempfile
import tomllib
from collections.abc import Sequence
from pathlib import Path

from airfare.daemon.config import EXAMPLE, Config, parse_config
from airfare.daemon.store import FILES, NEW_RELAY_FILE
from airfare.errors import UserError

SERVICE_USER = "airfare"
KEY_BYTES = 32
INTERFACE_EXAMPLE = "wlan0, eth0:mbps=940 or eth1:channel=149,mbps=80"

TEMPLATE = """\
# Written by `airfare setup`. {example} explains every setting.
# After a change, run `systemctl reload airfare`, and then `airfare doctor`, which says if it needs a restart.

# Unique in the mesh, and permanent: other relays keep copies of this relay's streams under this name.
name = {name}
key_file = "mesh.key"
data_dir = {data_dir}
{copies}{location}{api}
[radio]
kind = "linux"

# While this is true, the relay measures links and grants bitrates, but shapes and drops no traffic.
observe_only = {observe_only}
"""
READABLE_API = """
# Other machines that have this token, such as the map's, can read the API. They cannot change anything.
[api]
host = "0.0.0.0"  # on a mesh that routes only IPv6, use "::"
read_token_file = "read.token"
"""


def service_user() -> pwd.struct_passwd | None:
    """Returns the user that the package's services run as, or None if it does not exist or we are not root."""
    try:
        return pwd.getpwnam(SERVICE_USER) if os.geteuid() == 0 else None
    except KeyError:
        return None


def write_key(path: Path, keys: Sequence[bytes] = ()) -> None:
    """Writes the given keys, or a new one. It never replaces a file, since that would cut the relay off its mesh."""
    write_secret(path, "".join(f"{key.hex()}\n" for key in keys or [secrets.token_bytes(KEY_BYTES)]))


def write_secret(path: Path, text: str) -> None:
    """Writes a file that only its owner and the service can read."""
    path.parent.mkdir(parents=True, exist_ok=True)
    _create(path, text, 0o640)
    if user := service_user():
        os.chown(path, -1, user.pw_gid)


def draft_config(
    path: Path,
    name: str,
    interfaces: Sequence[str],
    data_dir: Path,
    *,
    enforce: bool,
    location: str | None,
    readable: bool,
    mesh_prefixes: Sequence[str] = (),
    second_data_dir: Path | None = None,
    one_disk: bool = False,
) -> tuple[str, Config]:
    """Returns a new configuration as text and as parsed. Raises ConfigError if a relay would refuse it."""
    values = {"name": name, "data_dir": str(data_dir.absolute()), "observe_only": not enforce}
    copies = f"second_data_dir = {json.dumps(str(second_data_dir.absolute()))}\n" if second_data_dir else ""
    text = TEMPLATE.format(
        example=EXAMPLE,
        copies=copies + "one_disk = true\n" * one_disk,
        location=_location_line(location) if location else "",
        api=READABLE_API if readable else "",
        **{key: json.dumps(value) for key, value in values.items()},
    )
    text += f"mesh_prefixes = {json.dumps(list(mesh_prefixes))}\n" if mesh_prefixes else ""
    text += "".join(map(_interface_table, interfaces))
    return text, parse_config(text, path.parent)


def write_config(path: Path, text: str) -> None:
    _create(path, text, 0o644)


def check_unused(data_dir: Path) -> None:
    if (data_dir / FILES[0]).exists():
        raise UserError(f"this relay is not new: it has run before, and its store is in {data_dir}")


def make_data_dir(data_dir: Path) -> None:
    if not data_dir.exists():
        data_dir.parent.mkdir(parents=True, exist_ok=True)
        data_dir.mkdir(mode=0o700)
        if user := service_user():
            os.chown(data_dir, user.pw_uid, user.pw_gid)


def prepare_disk(data_dir: Path, new: bool) -> None:
    """Creates the data directory, and marks a new relay with a file, since an empty disk could also mean lost data."""
    make_data_dir(data_dir)
    if new:
        (data_dir / NEW_RELAY_FILE).touch()
    else:
        (data_dir / NEW_RELAY_FILE).unlink(missing_ok=True)


def start_service() -> bool:
    """Starts the relay now and at every boot. Returns False on a machine that does not run systemd."""
    if not Path("/run/systemd/system").exists():
        return False
    for verb in "enable", "restart":
        if subprocess.run(["systemctl", "--quiet", verb, "airfare.service"], check=False).returncode:
            raise UserError(f"systemctl could not {verb} the relay; `journalctl -u airfare` may say why")
    return True


def _location_line(location: str) -> str:
    try:
        latitude, longitude = map(float, location.split(","))
    except ValueError:
        raise UserError(f"--location {location}: expected decimal degrees, such as 54.4609,-3.0886") from None
    return f"location = {{ latitude = {latitude}, longitude = {longitude} }}\n"


def _interface_table(interface: str) -> str:
    name, _, settings = interface.partition(":")
    lines = ["", "[[radio.interfaces]]", f"name = {json.dumps(name)}"]
    for setting in filter(None, settings.split(",")):
        key, _, value = setting.partition("=")
        if not value:
            raise UserError(f"--interface {interface}: expected something like {INTERFACE_EXAMPLE}")
        lines.append(f"{key} = {_toml_value(value)}")
    return "\n".join(lines) + "\n"


def _toml_value(text: str) -> str:
    """Returns a TOML value. Numbers, `true` and `false` are kept as they are, and anything else is quoted."""
    try:
        tomllib.loads(f"value = {text}")
    except tomllib.TOMLDecodeError:
        return json.dumps(text)
    return text


def _create(path: Path, text: str, mode: int) -> None:
    """Makes a whole file or none, and replaces none."""
    try:
        with tempfile.NamedTemporaryFile("w", dir=path.parent) as draft:
            os.fchmod(draft.fileno(), mode)  # The service must be able to read it, whatever the operator's umask.
            draft.write(text)
            draft.flush()
            os.fsync(draft)
            os.link(draft.name, path)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from error
