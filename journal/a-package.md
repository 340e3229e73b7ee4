# A package for a rooftop

## The problem

Installing a relay took a clone, `pip` with internet access, and seven commands. A new relay then refused its own streams for five minutes,
because an empty disk looks the same on a new relay as on one that has lost its data. The systemd unit had never been run by systemd.

## How the libraries get there

| option | why not, or why |
| --- | --- |
| Depend on Debian's Python packages | Debian 12 has aiohttp 3.8, where we need 3.12, and no msgspec. |
| Run `pip` when the package is installed | It needs internet access on the roof. |
| `dh-virtualenv`, or a frozen executable | Each builds only for the machine that it runs on, so arm64 needs an emulator or a second machine. |
| **Unpack the pinned wheels into a private virtual environment** | `pip --platform` fetches either architecture's wheels on any machine, and the roof runs the very versions that were tested. |

None of the others was built. The cost of our choice is that a security fix in a library needs a new airfare package. The relay's package is 13 MB.
The origin's is about 50 MB, because it carries an ffmpeg with VMAF, which Debian's lacks.

## New, or a lost disk

Only the operator knows, so `airfare setup` asks, and gives no default. The answer must not go in the configuration or the unit, where it
would still be believed after a later loss of the disk. It is an empty file in the data directory, which the relay removes once it is first
ready. So it is lost together with the disk that it describes.

The package ships no `relay.toml`, because a default name would make every relay that nobody had configured a duplicate of the others.

## Duplicate names

Two relays with one name ignored each other's beacons as their own echoes, and `doctor` blamed the firewall. Two hops apart, nothing noticed.
Comparing addresses would not do, since one relay may be heard on several interfaces. So each process puts a random number in its beacons. Two numbers under
one name are a restart if the first falls silent, and two relays if the first answers a challenge that was sent after the second was heard.
A recording cannot do that. The relay that hears both tells them in its beacons. Namesakes that are three or more hops apart are not found this way.

## What running under systemd found

`make deb-test` boots Debian 12 under QEMU, with no network and no compiler. It takes about 7 minutes for amd64 and 11 for arm64.

- `systemctl reload` failed, because the unit called `/bin/kill`, which a minimal Debian does not have. A change of key depends on that command.
- `doctor`, run as root, could read a key that the service could not. It now asks the kernel as the service's user, and knows which folders the unit hides.
