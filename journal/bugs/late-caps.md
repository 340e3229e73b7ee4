# An attempt that was given up undid a later cap

**Found by** the survey of `60a44b9`.

**How it showed.** A sender capped at 2000, retried, got `ok`, capped at 500 and got `ok`. The saved cap ended as 2000. In the same way, a start could be admitted after its retry was refused, or could disown its own acknowledged stream after a restart.

**The cause.** Requests took effect in the order of their arrival. Linux delivers what a reset connection had sent, and a reset can be lost.

| design | outcome |
| --- | --- |
| Drop a request whose connection has closed. | Kept. It does not help if the reset is lost. |
| Order requests by when their connections were accepted, or by the kernel's timestamps. | On paper. The end of a handshake can be held up with the request, and a connection that is kept alive shows no age at all. |
| Send `100 Continue`, and wait for TCP to acknowledge it. | On paper. HTTP/1.0 has no interim answers, and some proxies take one for the final answer. |
| **Send the first byte of the answer ahead, and wait for TCP to acknowledge that.** | Chosen, for senders that number nothing. The API [numbers their requests for them](overtaken-caps-got-503.md). |
| Each client counts its own requests. | On paper. It cannot order two clients, or two runs of one program, and the record grows with their number. |
| A cap names the version that it replaces. | On paper. A retry of a cap that had taken effect would undo another client's. |
| **The home gives each request a number, and applies a cap only above the saved one.** | Chosen. It is a register with timestamps, and the home's versions already rise across restarts. |

An overtaken cap gets `ok`: the newer one drew its number while the older was under way, so the older counts as having come just before. A start's number is good for one judgement, and is kept only in memory.
At first each attempt got a number of its own, and chaos found a start that ran on its second one after a refusal. Now a name has only one.
The number is in the query, which release 1.0.0 ignores. If such a relay has dropped the saved number, the home takes none from an earlier incarnation.

**The cost.** One more round trip to the home for each cap and each start of the library's.

A request with no number waits for one round trip, or for a delayed acknowledgement of about 40 ms. `tests/daemon/test_arrivals.py` tests that.

**What is left.** A sender may leave the connection of an abandoned attempt open, or a proxy may pass the attempt on late. Take two histories. In one, that attempt is a cap of 2000 which arrives after a later cap of 500.
In the other, the sender asks for 2000 again, on a connection of the same age. Every packet that the home receives is the same, and the end that would answer any question is alive in both.
The first must change nothing and the second must take effect, so no home can be right in both. Waiting does not tell them apart. Those two tests are expected failures.

**The tests.** The parts on caps and starts in `tests/protocol/test_order_of_requests.py`, and two in `tests/client/test_with_real_relays.py`. Chaos's senders now send late copies.

A second reader found that [a cap which waited for a commit lost its place](a-waiting-cap-lost-its-place.md), and that [old disks can give a lost cap the higher number](an-incarnation-used-twice.md).
The library also numbered a start only if it was `unanswered`, which is not the default. It now numbers all: `test_the_attempts_of_a_refused_start_are_not_judged_again`.
A cap that had been answered `unknown`, because its start was refused, could also arrive again and hold for a later stream of that name. A number now counts only for the stream that it was given for.
That was found by `tests/protocol/test_many_senders.py`, in which several senders use the same streams while attempts come late and disks are lost.
At a home with 30% of a core and 1,000 starts, no answer was late in three runs with numbers or in three without. One of the runs with numbers had 46 stalls from [slow subscriptions](slow-home-stalls-its-senders.md), which is too few runs to blame the round trip.
