# A reload that turned learning off froze a link's capacity

**Found by** a tester of the operator's tools.

**How it showed.** After `learn = false` and a reload, a link kept 44 Mbps although its capacity file said 10. The load was 240%.

**The cause.** A link's estimator was dropped only when its neighbour left. Nothing updated it any more, but it still gave the capacity.

**The fix.** An estimator is dropped as soon as its link no longer learns. That costs nothing.

**The test.** `test_a_link_has_its_figure_once_a_reload_has_turned_learning_off`.
