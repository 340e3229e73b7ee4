# The operator's tools say only what is known

A trial as an operator, and one of the pages in a browser, found three kinds of wrong answer.

## `plan` rewarded a dead link

With a village's only link set to 0, the forecast rose from 73 to 83. The reader of maps dropped dead links first, and then gave a gateway to every island that had none, even under `--gateway`.
A single roof whose link had died was left out, which also raises the mean if it was a poor one.

Islands are now those of the mesh as it was built, with its dead links and offline nodes. Nothing is guessed under `--gateway`. Roofs with no route keep their share of the viewers, who count as 0. The same case now gives 44.

Two options were rejected without being built. Refusing such a map would refuse any real one on a day when a link is down. Leaving the roofs out with a warning would still let the figure rise.

Offline nodes, and nodes for which the map lists no link at all, are still left out, since community maps keep routers that were taken down long ago.
So a map that simply omits a dead link cannot be told from one that omits a tunnel, unless the operator names the gateways.

## The map called what it could not read "down"

*Down* was the default for a relay that nobody vouched for. It now needs a witness: a neighbour that the map can read, and that has lost the relay or has not heard it for 10 s. Otherwise the relay is *unknown*.
Likewise a link is broken only on the word of a readable end, and a capacity that only one end has reported says so.

A dead relay stayed *up* until the map's request timed out after 10 s. It is now *unknown* as soon as a neighbour reports it silent, and it is asked at once.
We first did the same when a neighbour merely stopped listing it. The test of lying relays caught that, because a liar's made-up summary then put an honest neighbour in doubt.

## Each tool worked out a link's figures for itself

A link through plain routers has two parts, each with its own groups. The steward reported only the first hop's, so a full sector had a load of 1% and no price. The metrics also ignored the limit, and gave 57 Mbps for 9.5.
`model/figures.py` now gives the figures to the summary, the metrics, the map's server and `doctor`. In the trial's faded sector, `doctor` says 7.4 Mbps, and the metrics 7,412 kbps with a load of 76% and a price of 0.24.

The second part's group travels in `LinkNews.priced`, which only the status reads. In `groups` it would have reached the learner of the first hop's capacity, and a new field would have lengthened every letter.

The load is the allocator's, as in `airfare why`. Where a gate's streams borrow, the allocator counts against a limit that is higher than the learned one, so 7,000 of 7,412 kbps shows as 76%.
A limit that no stream crosses is listed with no load, because a load counts only reservations.

## The watch page

The page opened the video again 3 s after any fatal error, which emptied up to 150 s of buffer. After a failed download it now asks hls.js to load again, and reopens only once the buffer is empty.

A phone stayed frozen for up to 82 s after a repair, while its old connection backed off. The page now reopens a picture that stands still for 4 s after an outage has ended.
It does so once for each outage, because on a path that is merely slow each new connection would lose half a segment. The test uses hls.js with its timeouts lifted, and not a phone's own player.

Behind a relay that shapes, the origin never explained a low picture, since a viewer may borrow far more than its grant. Only the player knows what it shows, so the status now gives the reason and the best rendition's height, and the page compares.
A title whose renditions state no sizes, or all have one size, still gets no explanation there.
