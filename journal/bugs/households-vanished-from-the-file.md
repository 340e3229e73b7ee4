# Households lost their plans with no word from `check`

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A name of `#N/A` was taken for a comment. A quotation mark in a comment swallowed the rows up to the next one. `10.64.1.0 255.255.255.0` became two single addresses.

**The cause.** Comments were read as CSV and dropped afterwards, and any address was taken.

**The fix.** A comment is skipped as a line. A spreadsheet's error is a name, and a netmask is refused.

**The test.** Three tests in `tests/gate/test_listing.py`.
