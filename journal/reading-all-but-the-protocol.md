# A second reading, of all but the protocol

Someone who had not written them read the daemon, the client, the radios, the origin and the audit, looking for wrong answers.
Each row was reproduced before it was mended, and has a test.

| what was wrong | how it showed | now |
| --- | --- | --- |
| **An acknowledged cap could be undone.** The library closed an attempt that had timed out, and TCP went on sending it. | With one connection's packets dropped for a while: lift the cap, retry, cap at 500, `ok`. Then the first attempt arrived and lifted it. | Its sockets reset when closed. |
| **`ok` for a write that no restart would find**, once the database or its log was removed under a running relay. | SQLite writes on to the unlinked file. | Each write checks that both files are still its own. If not, the relay ends, and its restart recovers. |
| Damage that a running relay met gave 503 for ever. | Only a start looked for damage. | It ends, likewise. |
| **A log that nobody read froze the relay**, cuts included. | Its stderr on a full pipe, as with a journal on a dying card. | A thread writes it, behind a bounded queue. |
| **Anyone could fill a relay's memory** without the token. | 2,700 connections with unfinished headers took it from 45 to 494 MB. Its unit allows 200. | 16 KiB each, 1,024 at once, and one answer a connection. |
| **A sender could stay `active` with nobody listening** for cuts. | An endless line, or an exception in `on_grant`, ended the following and left the grant. | It stalls, whatever ends the following. |
| A start that was rejected as bad input stopped the running stream of that name. | `send` took it for a start in doubt. | It does not. |
| The origin kept a player that never read, and its file, for ever. | | It is dropped after 30 s. |
| The audit passed a home that stopped streams unasked; and, in chaos, a stream that was active on no path. | Records made by hand. No real run had either. | Both are breaches. |

Found by reading, and tested only once mended:

- A follower whose machine vanished counted for as long as TCP tries, about 15 minutes. It took 10.6 s afterwards, tried by hand.
- `/healthz` said `ok` while a write hung. A cap of NaN travelled as `null`, and so lifted the cap.
- A viewer whose stream the home had forgotten stayed stalled. A port was silenced again when the stream after a preempted one stopped.
- The Linux radio remembered up to 4,096 destinations, and looked up all of them, on the loop, at each change of routes: 27 ms
  for 3,000 on a server. It now keeps those that streams still use.

**Wrong guesses.** A page that the disk never wrote should leave sound rows in a state that never was, and we meant to add a total of
the checksums. But `REPLACE` gives a row a new number, so the table and its index disagree, and the check at the start caught it or was
unharmed for every page. The test stays. And limiting aiohttp to 32 headers of 4 KiB on 512 connections still let strangers
take 100 MB, so the first request is now gathered before aiohttp sees it.

**Tried, and sound.** A really full disk (a tmpfs), with restarts while it was full: 503, others' streams carried, and recovery by itself.
43,000 connections of 3,000 pipelined requests each, in 10 s: never 0.25 s late, and 107 MB at the peak.

**Left.** A relay that starts on a read-only disk exits, and so carries nobody's streams. The store has no format number: a release that could not
read the old one would take it for damage, so such a release must bring one. The origin does not bound its connections.
All three were mended later: see [a disk that cannot be written](a-disk-that-cannot-be-written.md).

## A later reading of the letters, the boards and the ledger

We found no fault in the letters or the boards, and two small ones in the ledger. Each has a test.

- A session that was forgotten while its home fenced for a second time, as it may after `--trust-disk`, stayed on its witnesses' disks, from
  where a recall could bring it back. Of ten instants 0.2 s apart, one showed it.
- A witness kept the ledger of every name that it had ever heard, across restarts. It now takes 1,024.
