# Mixed versions

## The problem

Volunteers upgrade a mesh over days. Two relays with different wire formats dropped each other's datagrams, so each took the other for
dead, and both filled the channel: two links in earshot reached a load of 178% while both relays said that they were ready. A relay
could report an unreadable neighbour, but did nothing about it, and no code could write any format but the newest.

There were two questions: how two relays find a format that they share, and what they do when there is none.

## Finding a shared format

**First try: announce it in the answer to a poll.** That field already existed. But a relay must write something before it has read an
answer, and its neighbour may have just been upgraded or rolled back. So an unreadable datagram did not prove that there was no shared
format, and a relay had to wait for a handshake to fail (1.05 s) before it believed that. The wait broke the promise of 2 s. On two
4 Mbps links, each with a stream that would fill it:

| event | waiting for the handshake | formats in the header |
| --- | --- | --- |
| an unreadable relay comes in earshot | load 1.80, for 0.77 s past the 2 s; both queues overflow | no promise broken |
| one of two such relays restarts | load 1.30, for 0.93 s past the 2 s | no promise broken |

**Chosen: announce them in the header.** A datagram that spells out its sender's epoch, as all do until the handshake ends, now also
carries the oldest and the newest format that the sender speaks. That costs two bytes in those datagrams and none in others. One datagram
settles the question, so there is no timer to tune, and the field in the answer is gone.

A multicast is written in the oldest format among its readers. A relay may still overhear a newer one that was meant for others. It
ignores that, because a datagram without an epoch can only come from a neighbour that has finished a handshake with it.

## When there is none

Three rules were simulated on eight calm valleys of 60 relays (seeds 7101 to 7108). The western and eastern halves could not read each other,
and the 64 to 161 streams of each valley stayed within one half.

| a link in earshot of the other half uses | valleys overloaded | served, mean (worst) | picture, mean (worst) |
| --- | --- | --- | --- |
| all of its capacity, as before | 1: a load of 1.19, for the rest of the run | 99% (97%) | 99% (95%) |
| **half** | 0 | 95% (62%) | 90% (59%) |
| none | 0 | 65% (26%) | not comparable |

Half is the most that is safe with no communication. Two links conflict only if an end of one hears an end of the other, so in a group with
links of both formats, every link has an end that hears the other format. Each side keeps its own load within 95% of its halved
capacities, and the two add up to 95%. The receiver of a link may be the only end that hears the stranger, so relays say which formats they cannot read in their
`Hearing`. The rest of the protocol sees only a fall in capacity, which it already handles in 2 s.

The table shows the price: half is left even for a neighbour that sends nothing, and in one valley that refused 56 streams. We accept
that, because the state is an operator's mistake, is reported in three places, and has a quick cure, while an overload hurts every stream in the group.
Keeping only base layers was considered and not built: both sides' base layers need not fit together, so it is not safe. An "I am idle" bit
in the header would recover most of the loss, but using it safely needs a read of the neighbour before every raise, which is a second protocol that could never change.

The rules differ by one line, `LinkState._share`, and [the script](experiments/unreadable-neighbours.patch) tries all three.

## Testing against a version that does not exist

`tests/releases/next_version.py` copies the source and makes every change that [the rules](../docs/install.md#for-developers-changing-a-format)
allow: a format that this version cannot read, a new field on everything in the old format, new kinds of part and entry, and additions to the
store. Real processes of both versions then share a mesh.

Four runs of `make outside ARGS=rolling-upgrade` (seeds 101 to 104) made 128 upgrades and rollbacks, with 16 lost disks, among 26,435 requests.
A stream that crossed a restarting relay ran again after 3.2 s in the median case, and 6.5 s at worst. No answer was wrong, and no group was overloaded.

One run (seed 103) failed one check: a start took 10.2 s, where the check allows 10 s. It was queued behind another start, whose
path broke when a distant relay was restarted. That is the case in which [a start may take 20 s](../docs/lab.md#the-audit). The check of real
clients did not know that exception then. It does now, and the same record passes it.

On later code, those four seeds and four fresh ones (201 to 204) made 256 upgrades and rollbacks, with 32 lost disks, among 52,002 requests,
and broke no promise. One of those runs had to be started twice, because a port was taken before it began.

The very first runs refused most starts, because the fixed emulated radio had no routes to households' addresses. The short
test had passed all the same, so it now also counts the streams that were admitted.

For relays with no shared format, 700 simulated runs at 5% loss, with restarts, pauses, relays coming into earshot and relays that skip a
release, broke no promise. The optimum was left out of that, since halving gives it up.

The test is no better than that made-up release. A real change of meaning needs a real translation in its codec, and a run of this test against the real previous release.
