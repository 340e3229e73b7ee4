# A spare box's abandonment stopped a stream that the home was serving

**Found by** a tester of [the merge](two-histories.md).

**How it showed.** A spare box ran with the home's backup and some of its neighbours. Nobody followed a stream there, since its sender was at the home, so the spare stopped it as `abandoned`. When the home took up the spare's history, the confirmed stream was stopped.

**Cause.** The history that is recovered kept its abandonments. Only one that was merged lost them.

**Fix.** `merge.revived` brings such a stream back from the home's own disk, if that disk is plainly no ancestor of the recovered history. Either it has a write that the history lacks, or the home was running until the spare took over.
The stream is in doubt until the home's voters are read and a sender follows it. A follower that shows a later version than that disk may have been told of the abandonment, which then stands. So does any requested stop.

**Cost.** A new field in a doubt. If the sender has really gone, the listing gives 503 for `abandon_after_s`.
After two bad disks in a row, a stream that was rightly abandoned can go on, if its sender was never told and follows it again in that time. That was already so if the other history had the higher version.
If the spare capped the stream, and has forgotten it since, it goes on with the home's cap.

**What is left.** A home that restarts with a disk that it has not written to since they parted. That disk is bit for bit a backup of a home that went on, abandoned the stream, and said so.
Reviving the stream would give a wrong answer after a single old disk (`test_it_goes_on_although_the_home_has_restarted_with_a_disk_that_could_be_a_backup`).
The stream also stays stopped if the spare has forgotten it, and may have forgotten a stop of its name. An abandonment while a gap is open counts as such a stop.

**Tests.** `tests/protocol/ledger/test_spare_boxes.py`.
