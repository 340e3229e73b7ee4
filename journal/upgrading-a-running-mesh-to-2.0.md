# Upgrading a running mesh to 2.0

## The problem

Release 2.0 has a new wire format and a new store format, and no bridge to 1.x. An operator still upgrades one roof at a time, while people watch. Three things must hold meanwhile:
no confirmed change is lost, no household is held down, and old and new neighbours notice each other and share the air.

The runs `upgrade-from-1.0.0` and `upgrade-from-1.1.0` did not show that. They restart a whole mesh at once, on emulated radios, from source. No real relay of 1.1.0 runs beside a real relay of 2.0 in them, and they have no gate and no packets.

## The check

`make upgrade-test` builds the package of 938e6bbb with that commit's own script and pinned libraries, builds today's, and unpacks both. Eight routers in network namespaces run the old files, with the Linux radio and real queues.
Each is then upgraded as `postinst` does it: the files change under the running programs, the relay restarts, and the gate restarts without waiting for it. The settings do not change. The next router follows after 12 s.

- 28 senders start, cap and stop streams at every home. Half use the client library of the old package, and half plain HTTP. Nine more streams last the whole run. The judge of `make outside` reads their record.
- Four households download through the gate over TCP, from a server that sends up to 8 Mbps. One is held down if it averages under 400 kbps for 3 s.
- Two of the lasting streams sit at the ends of one channel, and each would fill it. The judge's check of overloads shows whether the two versions share it.
- After each step, every relay must name exactly its neighbours of the other version as `unreadable`.
- In `with-kills`, the old programs get SIGKILL, so their rules stay in the kernel. strace then kills the new relay at a later `pwrite64` each time, until a start finds the store migrated.

The judge leaves out admission, preemption, the optimum and the times for service, since streams may stall and links have half their capacity.

These are the results at 215330fc, one run each, with seed 492015. All four kept every promise that is judged.

| run | order | confirmed requests | of those, by the old library at a new home | worst 3 s of any download | highest load of a group | lasting streams all active, after the last restart |
| --- | --- | --- | --- | --- | --- | --- |
| `outwards` | homes before their outer replicas | 793 | 275 | 7,371 kbps | 95% | 1.4 s |
| `inwards` | the gate, and then replicas before their homes | 712 | 178 | 7,403 kbps | 95% | 1.4 s |
| `in-any-order` | the gate, and then at random | 853 | 264 | 6,523 kbps | 95% | 1.2 s |
| `with-kills` | the same, with 17 kills before a migration had committed | 793 | 277 | 3,455 kbps | 95% | 1.3 s |

As a control, I upgraded the gate last (the order `bcdegfha`). All four downloads were held down, the worst to 48 kbps, for 426 household-seconds in all. Nothing else was broken.
So the check can fail, and the order matters. docs/install.md#upgrading had not said to begin with the gates, and now does.

The namespaces have no dpkg or systemd. [experiments/upgrade/check.sh](experiments/upgrade/check.sh) covered those once, on amd64, in the machine of `make deb-test`: `apt-get` upgraded a running relay, gate and map from 1.1.0, no service failed, and a capped stream came back.
It also showed that apt removes `airfare-map` unless the command names its new package too.

## What it found

An upgraded relay resumed its streams on its half of the air before its old neighbour had cut down to the other half. The channel was at 117.5% for one sample of 50 ms.
The old relay treats the halving as a fade, for which it has 2 s, and the new one raised 1.3 s after its start.

| option | verdict |
| --- | --- |
| Call it a new conflict, which may take 2 s to end. | Rejected. The overload came from a raise, which is never allowed. |
| Report no capacity for the first 2 s. | Not built. A link with none is down, and one with little refuses starts. |
| Count an unreadable neighbour as a rival for the 2 s in which it is newly heard. | Chosen. It cannot answer the roll call, so the steward waits, by a rule and a timer that were there already. |

The mend changes no decision in a mesh of one version. Nothing can confirm that the old relay has cut, so one that misses its own 2 s still overloads the channel until it does.
`tests/releases/test_old_neighbours.py` has a simulated test that fails without the mend.

## Wrong turns

- At first the downloads shared a channel with the two greedy streams. Those priced the farthest download out under 1.1.0, to seconds of 0 kbps before any upgrade, and to a few hundred kbps under 2.0. That says nothing about an upgrade, so the greedy streams got a channel of their own.
- Unlimited downloads of 200 Mbps in all then starved the check's own event loop, on three cores that QEMU was using too. Answers came up to 1 s late, and stalls up to 3.4 s. With servers of 8 Mbps the same limits were kept.
- My first simulated test failed with the mend too. Its old relay had no link on the shared channel, and the steward rightly does not wait for such a rival.

## The other checks

**`make hwsim`** passed on Linux 6.1, but 6.12 panicked at an `int3` in `ip_rcv`, as it had once before during a boot. The dump shows a jump at that address, and no breakpoint.
Linux patches code by way of a breakpoint, so I take it that one of QEMU 7.2's threads ran a stale translation. I did not prove that. The x86 machines now have one processor.
The first such run then waited 90 s in vain for three relays to start. So the host now compiles the source first, and that one wait is three times as long. The test takes about 100 s in all.

At c1cc010b, `make hwsim` passed ten checks on each kernel. **`make deb-test`** passed there too, on amd64 and arm64, in about 13 minutes each. The packages needed no mend.

**`make golden`** had never run on wire format 3. It failed on a letter's contents, which stay encoded on the way. Its layout also left out the entries of letters and the ledger's messages, so a reordered field there would have gone unnoticed. Both are mended.

**Outside the checkout,** at 75d76a23, `airfare demo` kept every promise in two clean virtual environments, one from a wheel and one from a git URL. Both need the extras `[lab,video]`, and a bare install says so.
The wheel has every tracked file of `src/`. The pip of Python 3.11.7 wants a host in the URL, as in `airfare[lab,video] @ git+file://localhost/PATH`.

**The examples of 1.1.0's manual** ran against 2.0, with emulated relays' names for their addresses: curl, the command line, Python with either library, the configuration files (by `airfare check`), `ladder`, five forms of `origin`, and live video from ffmpeg.
The recipes for nginx, Jellyfin and PeerTube were not run against those programs.
I also compared both releases' commands, options, settings, relay metrics, OpenAPI documents and client signatures. Three names are gone: `radio.light.kbps`, which is accepted and ignored, the status's `same_hash`, and the argument `suspected_s` of `Sender.follow`. The old manual shows only the first.
