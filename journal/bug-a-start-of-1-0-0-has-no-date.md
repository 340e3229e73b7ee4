# A spare box's copy stopped a stream that had begun under release 1.0.0

**Found by** a tester of [the spans](bug-twelve-restarts.md), which caused it.

**How it showed.** Under 1.0.0, a home was backed up and then started a stream. After the upgrade, a spare box ran from that backup, and forgot the stop of another stream. When its copy was merged, the home's confirmed stream was stopped.

**Cause.** A start under 1.0.0 has no stamp. `Comparison.went_through` took two histories with the same span from 0 to have parted after it. But every copy of one incarnation of 1.0.0 gives the same span, whatever its writes.
So the spare seemed to have known the stream, and its Bloom filter had the name's bit.

**Fix.** That rule is gone. Such a stream is known to another history only if the two list a term in common.

**Test.** `test_a_stream_goes_on_that_began_under_1_0_0_after_the_spares_backup`.

**What is left.** Both were so before the spans. A right answer needs the version of the start, which 1.0.0 does not save.

- A forgotten stop of such a stream is missed if the histories list no term in common (`test_a_forgotten_stop_of_a_stream_from_1_0_0_holds_although_the_histories_share_no_term`). The rule above was the attempt at that.
- A merge gives them terms in common. So a second, later copy of that spare can still stop the stream (`test_it_goes_on_although_an_earlier_copy_of_that_spare_has_been_merged`). A manifest does not say which of its terms it has merged. This has been shown only on the pure functions, and no fix has been tried.
