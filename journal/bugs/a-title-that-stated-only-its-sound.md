# A title that stated only its sound's bitrate could not play

**Found by** a tester of the origin, at `7ae0cc0f`. ffmpeg states 141 kbps for a film of 943 if the picture has no set bitrate. It was paced at 200.

**Cause.** Any rate over 5 kbps was believed.

**Fix.** An HLS title that states at most 710 kbps, which is the most for AC-3, is sampled. A sample a quarter above the stated peak replaces it.

**Cost.** Up to six more requests for each rendition of such a title every 20 s.

**Test.** `tests/video/test_true_bookings.py`.

**What a second tester found.** Honest titles froze while a distant server was sampled, a channel's base layer followed each scene, and a measured slideshow was refused. Now the lowest rendition decides, samples are fetched together, a film's last ten minutes, a channel keeps its highest, and a measured title is not sampled.

**What a third tester found.** The next event at a URL got the ended one's sample. A film's sample now lasts only while its playlist is unchanged.

That tester also found that a lone channel whose bitrate had been lowered stayed refused. Only titles with a false manifest keep their highest sample now. One missing variant still makes such a title answer 404.
