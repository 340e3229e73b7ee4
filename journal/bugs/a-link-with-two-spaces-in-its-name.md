# A link's settings were ignored if its name had two spaces

**Found by** a tester of operators' files, with real packets.

**How it showed.** A link of 10 Mbps had the same name as a site, byte for byte, and its household got 60.

**Cause.** The names in LibreQoS's files were tidied and those in the settings were not, so a second link appeared.

**Fix.** `StatedLink` and `PolledRadio` tidy their own names.

**Test.** `gate/test_libreqos.py::test_a_link_of_the_settings_amends_a_site_however_their_name_is_spelled`.
