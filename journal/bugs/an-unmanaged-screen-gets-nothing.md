# A screen got nothing at an unmanaged rate

**Found by** a tester of the clients and connectors.

**How it showed.** At `--unmanaged-kbps 1500`, with base layers of 500 and 2,000, the first screen was held for as long as the second watched. With more, its status gave a negative rate.

**Cause.** What the base layers lacked was taken from each in equal parts.

**Fix.** A rate that is too low is divided in proportion to the base layers.

**Test.** `test_no_screen_is_held_or_given_less_than_nothing_at_an_unmanaged_rate`, in `tests/video/test_households.py`.
