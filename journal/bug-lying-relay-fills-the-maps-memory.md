# A lying relay could fill the map's memory

**How it showed.** In a test, one address that answered under a new name each time took 1 MB of the map's memory with each answer, and could have taken 4 MB or more, for 10,000 names.
Fifty answers that never ended took 200 MB.

**Cause.** The map limited the size of one summary and the number of names, but not their product. It also kept a neighbour's address of any length, and read up to 500 answers at once.

**Fix.** The directory estimates the memory of each summary, and keeps 150 MB at most. Beyond that, the host that takes the most loses its old bitrates, and then its largest summary.
An address has at most 300 characters, and only eight answers of over 50 kB are read at once. Comparing a summary's links with the last one's no longer takes quadratic time.

**Cost.** A liar can hold up the reading of other large summaries for 10 s at a time. One with many addresses can displace the largest honest summaries.

**Still open.** A liar that names 10,000 neighbours fills the table of names, and relays that are found later are not shown.

**Tests.** The last four in `tests/map/test_directory.py`, of which the last two are expected to fail, and the last in `tests/map/test_lying_relays.py`.
