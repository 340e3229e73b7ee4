# A hop's spare time went stale, and put off a stall

**How it showed.** Eight hops slowed from 2 to 170 ms, and a stream then started on them. Crashes in a row were reported after 3.75 s.

**Cause.** A quick hop adds the time that it saves to each lease. But a hop that loses nothing is never measured again, so it goes on adding time that it no longer saves.

**Not fixed yet.** Probing each quick hop that carries pulses every 3 s mends it: in `Pulses._take`, as `Peer.heard` does for slow hops. But the probes change which datagrams chaos loses, and its seed 81 then
squeezes a start in, beside a relay that crashed 0.1 s after its link had faded. That is a bug of admission, which shows without the probes too (`tests/lab/chaos/test_open_failures.py`). It is [mended unless news of the fade is lost](bug-a-crash-just-after-a-fade.md), and the probes have not been tried since.

**Test.** `test_crashes_in_a_row_stall_the_sender_within_3_s_although_its_hops_were_quick_before_it_started` in `tests/protocol/test_pulses.py`, which is expected to fail.
