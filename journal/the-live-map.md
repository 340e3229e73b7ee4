# The live map

**The problem.** A page that shows 1,000 relays all evening, and that can be killed without changing a rate.

**Who holds what.** The first plan was to mount the page on the launcher's control interface. We dropped it on paper: the launcher
is also the senders and the record's clock, and at 1,000 relays the map's work is 0.6 to 1 core. So the page's server is a process of
its own, which only polls. It must not *follow* a stream, since that would keep an abandoned one alive. Viewers that are started by a
click belong to the launcher, and the video comes from a separate origin, straight to the browser. A test kills the server and sees the same grant 3 s later.

**Drawing.** One canvas, with one path for each colour, and plain modules with no build step. The charts are 30 lines of SVG and not a
library, so that the page is whole where npm is missing. At most 150 streams are listed; search finds the rest.

Two runs of the `thousand` preset (1,000 processes, 2,045 links, about 945 active streams) on 32 cores, with the video playing in a
headless Chromium with no GPU:

| | first | second |
| --- | --- | --- |
| frame time at rest: median, 99% | 17, 17 ms | 17, 33 ms |
| while dragging the map: median, 99% | 17, 17 ms | 17, 50 ms |
| one view, sent each second | 169 kB in 19 to 113 ms | 169 kB in 23 to 91 ms |
| the server: cores, resident memory | 0.6, 450 MB | 1.0, 620 MB |
| seconds between optima, at full load | 7 to 21 | 6 to 8 |

The second run let the solver work half of the time, and the first 30%. The solver is most of the memory: 40 such solves on their own
went from 230 to 400 MB, most of it in the first five. We have not run it for a whole evening.

**What looking at it showed.**
- Cutting the valley in two took the *whole* valley's utility from about 380 to under 30, by its chart. The allocator was not at fault: the emulator
  woke all 1,000 relays to work out their new air at once, and starved them past their timeouts. Waking only those along the cut, it fell to about 355.
- With 1,000 relays some group is nearly always within 2 s of a fade, so "fullest group" was always red. The tile now turns red only over
  100%, and the page says what the promise is.
- An optimum that was 20 s old looked current. The tile now gives its age.
- Senders' marks hid the links, names hid relays, and a partition was too faint to find.
- Pressing play in `make demo` crashed its audit, and once that was mended, broke `durability`: the record held thinning and a listing for a
  stream that the scenario never started. The demo's record now leaves such streams out. `emulate`'s listings are not filtered.
