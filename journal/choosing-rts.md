# Choosing RTS/CTS

**Question.** On a busy evening in a simulated village, RTS/CTS was worth 2.5 to 8.5 points of picture, more than any change to the allocator.
No relay turned it on. Should it always be on, and if not, what should a relay measure?

**Answer.** It is on at a radio that sends a stream to a neighbour which hears a relay that the radio itself does not. Beacons carry
what is needed to see that. [docs/mixed-meshes.md](../docs/mixed-meshes.md#rtscts) has the rule.

## Always on is wrong

Settled runs on ns-3, seed 1, just before `406bb82`. The meshes are those of [learning-capacity](learning-capacity.md). Each cell is Mbps delivered and utility.

| mesh | are senders hidden from each other? | off | on | what the rule gives |
| --- | --- | --- | --- | --- |
| cell | no | **40.3, 8.35** | 35.3, 7.97 | off |
| middle | no | **81.2, 9.38** | 72.6, 9.27 | off |
| ring | no | **112, 15.2** | 107, 15.1 | off |
| hidden | yes | 40.1, 5.93 | **41.6, 5.98** | on |
| chain | yes | 12.1, 2.88 | **12.2, 2.90** | on, but for the last hop |
| village 1 | yes | 35.0, 5.96 | **34.1, 7.00** | on, nearly everywhere |

Where nobody is hidden, the exchange costs 4 to 12% of the air and prevents nothing. On the chain it also took the loss of base packets from 0.33% to none.
The last two rows' figures for "on" are of relays that choose. On an evening of village 2, choosing gave exactly the figures of RTS/CTS at every radio
(a picture of 56.6, against 52.0 without it), because each relay had chosen before its first packet of video.

## What to measure

The usual signal is the share of frames that are retried. We did not build that, for three reasons.

- It comes only after the collisions, and a burst of starts loses most in its first seconds.
- RTS/CTS removes the retries that justified it, so a relay would have to turn it off now and then, and lose packets to find out.
- A bridged radio shows no retries, and rate control causes some on a link that is alone.

Who hears whom has none of those faults. Its own is that it misses hidden senders which are not relays, such as a neighbour's access point.

## Wrong guesses

- **One fixed bit for each name.** A beacon lists whom its sender hears as a Bloom filter of 64 bits. In the first evening with real players, `church`
  and `farm` shared a bit, so one village never turned RTS/CTS on. The bit now depends on the beacon's random token, and a clash lasts for one beacon.
- **Protecting every frame,** with a threshold of 0. In still air it was as good or a little better, since control datagrams are protected too. Under fast fading
  one evening of village 2 collapsed, with 19.5% lost and a picture of 8. We did not find out why. The threshold stayed just under a video packet's length.
  It has since come down to 199 bytes, which covers a call but few control datagrams: see [lending-airtime](lending-airtime.md#an-evening-that-we-had-not-seen).

## Not measured

In `make packets` a relay turns RTS/CTS on only at radios that send streams, while its rivals have it also at radios that send only acknowledgements. We have not
measured whether that costs airfare anything. `make hwsim` shows that the threshold is set and that an operator's is left alone, but nothing collides there. Some
drivers ignore the threshold, and no real card has been tried.
