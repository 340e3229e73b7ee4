# A large sector's figure lapsed every minute

**Found by** a tester of operators' files and radios, with made-up radios.

**How it showed.** With 40 stations and 70 ms for each request, a link that said 20 Mbps was let up to 97 for 6 s after each minute. With 60 and 90 ms it was never read.

**The cause.** A walk took four round trips for each station, one after another, and its reading was dated from its start.

**The fix.** The columns are walked side by side, and a reading counts from its end.

**The test.** `test_a_sectors_columns_are_walked_side_by_side`.
