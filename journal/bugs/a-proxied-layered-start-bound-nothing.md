# A layered start through a proxy bound nothing

**Found by** a reading of the API's page.

**How it showed.** The stream was `active`, but its rules matched the proxy's packets, so the sender's were neither held nor protected.

**The cause.** A start with no `?source=` is taken to come from its sender.

**The fix.** It is refused with 400 if the proxy's headers name another machine. Taking the address from the header was rejected, since a proxy passes on whatever its client has put there.

**The cost.** Such senders must add `?source=`. A proxy that sets neither header is still not noticed.

**The test.** `test_a_layered_start_that_a_proxy_brings_from_another_machine_needs_a_source`.
