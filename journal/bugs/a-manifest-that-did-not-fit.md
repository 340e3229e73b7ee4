# A manifest could be too long for a datagram

**Found by** the author of [the third gap](a-gap-was-pushed-out.md), who listed it as a known issue.

**How it showed.** With neighbours' names of about 60 bytes, and many recoveries behind it, a manifest passed 1,400 bytes while its replicas and voters changed. A replica drops such a datagram, so the home could commit nothing more.

**The cause.** Each list in the manifest had a bound, but their sum had none.

**The fix.** `feeds.within_a_datagram` shortens a manifest as it is sent. It drops the oldest terms, then stands in for the list of unread neighbours with one that is never read, and last drops gaps. The home's own disk keeps them all, and so does the next manifest that fits.

**What it cost.** With such names, a home that loses its disk during that change recovers less of its past.

**Tests.** `tests/protocol/ledger/test_largest_manifest.py`.
