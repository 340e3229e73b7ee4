# A lying relay could fill the map's memory

**Found by:** not recorded.

**How it showed.** In a test, one address that answered under a new name each time took 1 MB of the map's memory with each answer, and could have taken 4 MB or more, for 10,000 names.
Fifty answers that never ended took 200 MB.

**Cause.** The map limited the size of one summary and the number of names, but not their product. It also kept a neighbour's address of any length, and read up to 500 answers at once.

**Fix.** The directory estimates the memory of each summary, and keeps 150 MB at most. Beyond that, a relay that takes more than its share loses its old bitrates, and then its summary.
An address has at most 300 characters, and only eight answers of over 50 kB are read at once. Comparing a summary's links with the last one's no longer takes quadratic time.

**Tried.** Shares for each host. A liar with many addresses then displaced the largest honest summaries, and one that named 10,000 neighbours filled the table of names.
Names and addresses cost a liar nothing, but the map learns of them all through it. So each relay's share now includes all that were found through it (`airfare_map/shares.py`), for names and for bytes alike.

**Cost.** A liar can hold up the reading of other large summaries for 10 s at a time. An honest relay that a liar names first can be dropped at first, until an honest neighbour has taken it over.

**Tests.** The last seven in `tests/map/test_directory.py`, and the last in `tests/map/test_lying_relays.py`.
