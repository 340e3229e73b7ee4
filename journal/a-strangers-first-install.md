# A stranger's first install

The tutorial is run by a test, but a test cannot tell whether its output makes sense, or whether the troubleshooting page leads to a fault that
it does not spell out. So a reader who knew networks, and had never seen the project, was given a fresh clone and only the README and `docs/`.

## What the reader did

They built the amd64 packages (83 s), installed them, and ran the tutorial's commands as they stand. ffmpeg and mpv both played the film to its end
through the three relays. Then a script that they had not read planted two faults, one after the other. They wrote down each diagnosis before they saw the answer.

| the fault | how it was found | the stream |
| --- | --- | --- |
| A firewall on `farm` dropped UDP ports 7000 to 7450. | `airfare why` named the hop, and `airfare doctor` at its ends pointed to a firewall. The keys and ports matched, and `nft` showed the rule. | was active within 5 s of the repair |
| babeld on `mill` was frozen. | `airfare why` said that `town` had no route. `airfare doctor` failed on `town` and `farm`, and **passed on `mill`**, whose kernel still had the old routes. The reader guessed at the router between them, and `ps` showed the stopped process. | was active about 3 s after the repair |

Both diagnoses were right, but the second owed more to the reader than to us: our advice was to start the routing daemon on the two routers where it was working.

## What tripped them

| what happened | what was mended |
| --- | --- |
| The first command failed. Debian's `npm` conflicted with a Node.js that was already installed, so `apt-get` refused the whole list. | The tutorial and the install page say when to leave it out. |
| The advice for missing routes pointed at the wrong routers. | `airfare doctor` names the neighbours' daemons too, and the troubleshooting page describes this pattern. |
| The relay logged that a stream had stalled, but never that it had resumed. Its log still ended in `stalled` while the film played. | It logs the resumption, and a test checks that. |
| `airfare doctor` said `mesh.key holds 1` and `4 lead through neighbours`, and told them to let in `radio.port`, which was not in their file. | It says what it counts, and gives the port's number and the command that lists the firewall. |
| The troubleshooting page gave no firewall rule, and did not say that the table `airfare_demotion` is ours. | It does both. |
| `airfare why` printed two lines that the tutorial left out, about "utility", and a path's price above 0 beside a group's price of 0. | The troubleshooting page explains them. |
| `airfare stream list` showed a stopped stream and an empty `delivered`, unlike the tutorial. | The tutorial says so. |
| The tutorial claimed to remove everything, but left the packages. Purging them left the user `airfare`. | The pages say so. |

## What this does not show

It was one reader and two faults. The machine had no systemd and no desktop, so the services, the interactive `airfare setup` and the pages in a browser were not tried.
`airfare doctor` still cannot tell on the router itself that its routing daemon has hung.
