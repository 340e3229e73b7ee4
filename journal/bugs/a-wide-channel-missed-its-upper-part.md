# A wide channel missed its upper part

**Found by** a tester of the operator's tools. Bridged radios on 149 at 80 MHz and on 161 were granted 160% of the air that they share.

**Cause.** The width was centred on the given number, which is the primary channel. 802.11 bonds fixed blocks.

**Fix.** At 5 GHz, a primary channel of 40, 80 or 160 MHz covers its block. At 2.4 GHz, one of 40 MHz covers each side on which its second half could lie. Any other number or width is still a centre.

**Cost.** Channels 5 to 9 at 40 MHz count as 60 MHz wide. A radio that centres 40 MHz on a primary channel, against the standard, is placed 10 MHz off.

**Test.** `tests/radio/test_channels.py`.
