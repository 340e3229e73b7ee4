# A spare box's copy stopped a stream that had begun under release 1.0.0

**Found by** a tester of [the spans](twelve-restarts.md), which caused it.

**How it showed.** Under 1.0.0, a home was backed up and then started a stream. After the upgrade, a spare box ran from that backup, and forgot the stop of another stream. When its copy was merged, the home's confirmed stream was stopped.

**Cause.** A start under 1.0.0 has no stamp. `Comparison.went_through` took two histories with the same span from 0 to have parted after it. But every copy of one incarnation of 1.0.0 gives the same span, whatever its writes.
So the spare seemed to have known the stream, and its Bloom filter had the name's bit.

**Fix.** That rule is gone. Such a stream is known to another history only if the two list a term in common.

**Test.** `test_a_stream_goes_on_that_began_under_1_0_0_after_the_spares_backup`.

**What is left.** Both were so before the spans. A right answer needs the version of the start, which 1.0.0 does not save.

- A forgotten stop of such a stream is missed if the histories list no term in common (`test_a_forgotten_stop_of_a_stream_from_1_0_0_holds_although_the_histories_share_no_term`). The rule above was the attempt at that.
- A second merge of that spare's history can still stop the stream, if the home has recovered its ledger since the first, or made the first during a recovery (`test_it_goes_on_although_an_earlier_copy_of_that_spare_has_been_merged`, and `test_a_stream_that_the_spare_never_had_goes_on_although_the_home_has_restarted_between_the_merges` on whole relays).
  So it can if the first copy had a stream of that name, or had already forgotten a stop that may have had it, which is likely on a busy spare. The next section has the attempts.

## A second merge

**How it showed.** One of the spare's neighbours went back to the home, which merged its copy. The spare went on, and forgot the stop of another stream. When its last neighbour went back, the home's stream was stopped.

**Cause.** The first merge gives the two histories terms in common, and a manifest does not say which of its terms it has merged.

**No rule on what is saved can tell.** Take two spares, one with a backup from just before the stream's start and one from just after. Both have the same manifest, and the first merge changes no session of the home's.
Then the first spare forgets the stop of another name with the same bit, and the second the stop of the stream itself. The second merge gets the same manifests and sessions in both cases, and must keep the stream in one and stop it in the other.
Only the first merge saw the difference, so it must leave a note.

**Fix, while the home runs.** For each live stream with no stamp, the home notes in memory which terms it has merged from a copy that neither had that name nor may have forgotten its stop (`merge.unaware_after`). Those terms no longer count as in common for that stream. Nothing new is sent or saved.

**Tests.** `tests/protocol/ledger/test_second_merges.py`, on whole relays in the simulator, has both spares.

**Measured** on the pure functions, in random stories that begin under 1.0.0, with many merges and many names that share a bit. Of 30,000 stories, half have two histories and half have three. They lost 3,328 starts and 1,322 stops before.

| rule | starts no longer lost | stops newly lost, with two histories | with three |
| --- | --- | --- | --- |
| **The note in memory, which is the fix** | 1,386 | 0 | 32 |
| No note: ignore terms above the present incarnation | 1,937 | 747 | 1,078 |
| Stamp the stream at the first merge, with the home's first term | 1,801 | 0 | 103, and 69 caps |
| Save the note as a special stamp, which earlier builds would misread | 1,658 | 0 | 100 |
| The same, even if the copy may have forgotten the stream's stop | 1,858 | 121 | 228 |

In 60,000 more stories with rollbacks to 1.0.0, the fix saves 2,016 starts and newly loses 88 stops. Ten of those have two histories, and in each a rollback had erased the spare's record of the stop.
Eight of the streams that it saves, in all, lack their last cap. A first version also took the note if the copy had that name under another stamp. That lost stops after a rollback of the home.

**Cost.** Those stops. With three histories, a spare that never had the stream is merged, and another has stopped it. The stop had held only by way of the first spare's terms, through the rule that also stopped live streams.

**Left to try.** A new saved field for the note would carry it over a restart. That is a change of format.

A tester of that note showed that a pause of the home dropped it. It is now taken over with the rest (`test_it_goes_on_although_the_home_has_paused_between_the_merges`).
