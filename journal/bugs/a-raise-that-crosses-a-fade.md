# Two raises that crossed a fade were cut late

**Found by** the authors, as a suspicion, which the survey of `60a44b9` listed.

**How it showed.** [The list of what is not checked](../../docs/lab.md#what-they-leave-out) suspected that two new layers could be cut too little. A directed test confirmed it. Two streams rose at once on the seventh hops of their paths, just after both links had faded,
and the group was overloaded until 2.16 s after the fall.

**The cause.** Each guard raised its stream before it had heard of the other's fall, three hops away. When that news came, the group still seemed to fit, because the rival's raise took three more hops to arrive. The cut then had six hops to go.

**The fix.** A guard that hears of a fall takes back the raises that it has made since the fall happened, unless the group's budgets still fit. Budgets bound whatever a rival may have reserved, so that needs no further news. It does so only for
streams that are four or more hops from their homes, since nearer ones can wait.

**The test** is `test_two_new_layers_of_which_neither_guard_has_heard_are_cut_in_time`.

**What it cost.** A far stream sometimes loses a raise that would have fitted, and asks again. [The figures](overload-while-capacity-slides.md) include this.

**Not covered.** Two near streams may cross a fade in the same way while a far stream has the least valuable layer of the group. No run has shown a late cut from that.
