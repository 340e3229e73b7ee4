# A stranger could pass for the sender of a layered stream

**Found by:** not recorded.

**How it showed.** A household behind a stream's home sent to the stream's address and port. Its packets got the stream's class and marks, and used up the grant.

**The cause.** A layered stream named no source, so its packets could come from any machine behind its home.

**The fix.** The home saves the address that the start came from, and a start may name another with `?source=`. The stream's rules then match only packets that arrive by the interface which leads to that address, or that the home itself sends (`shaping/entrances.py`).
The address is matched too, except for an IPv6 address that was not named: a machine has several, and may ask from one and send from another. Matching the address alone would have been no fix, since a household can forge it.
Trusting the first source that is seen was rejected, as it would give the whole stream to a stranger who sends first.

**The cost.** A stream that is started for a camera from another machine must now name the camera, or its packets are traffic with no grant. Release 1.0.0 drops both new fields, and such a stream is open to anyone, as before.

**What cannot be fixed at a relay.** Take a household behind an observing relay on the route, or on the sender's own LAN. In one history the sender sends a packet. In the other the household sends the same bytes, with the sender's addresses.
An observing relay touches no packet, so the first relay that shapes gets the same frame on the same interface in both, and must give priority to one and not to the other. Waiting does not help, and the sender cannot be asked about each packet in time.
Only a signature in each packet would tell them apart, which stock senders do not make and nftables cannot check. Carrying the source's address along the path was not built, since forging it takes one command.

**The tests.** In `tests/radio/linux/test_households.py`: `test_a_household_cannot_pass_for_the_sender_of_a_layered_stream` and `test_only_the_camera_can_send_its_stream_even_after_a_crash_and_if_its_address_is_forged`.
`test_a_household_behind_an_observing_relay_cannot_pass_for_the_sender_of_a_layered_stream` is expected to fail.
