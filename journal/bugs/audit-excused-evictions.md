# The audit and chaos excused squeezed starts and evictions

**Found by** the survey of `60a44b9`.

**How it showed.** Runs in which a start took another stream's air were passed.

**Cause.** There were three allowances. A seat counted only on links whose relays kept running. Any change anywhere in the mesh explained a preemption. And bad air waived `squeezed` and `preemption` altogether.

**Fix.** All three are gone ([the audit](../../docs/lab.md#what-it-checks)). Bad air still excuses a preemption on stale news, but not one with no cause. Starts that wait beside a silent relay are counted apart by chaos, and only if the scenario shows that they lacked room.

**Tests.** `test_a_seat_is_kept_on_a_link_whose_relay_was_away`, `test_only_a_change_that_takes_air_from_its_own_groups_explains_an_eviction`, and `tests/lab/chaos/test_judge.py`.

**What they catch.** These records of the old protocol passed the old judge. Chaos seeds 8801154, 8801017 and 8801328 now break `squeezed`. A guard's crash of 1 s beside a start breaks `squeezed` and `preemption`,
and 3 s of loss one way breaks `squeezed` and `eviction`.

`tests/lab/audit/test_old_records.py` keeps four records that the protocol made at `60a44b9`, and that the audit of that commit passes: a guard that was away, the same with a fade elsewhere, bad air, and saved prices that were dropped.

**Two more allowances** were found later, and are gone too. A fade of an idle link in a stream's group explained its eviction, and in chaos a jump of any clock excused every later eviction.
The tests are `test_a_fade_of_an_idle_link_in_its_own_group_explains_no_eviction` and `test_a_clock_that_jumps_excuses_no_eviction`.

**Still excused.** In bad air chaos does not judge `overload` or `refusal`: see [silent-neighbours.md](silent-neighbours.md#what-is-still-open) and [refused-for-a-short-silence.md](refused-for-a-short-silence.md).

A second reader found that [late starts passed, with no bound](late-starts-passed-chaos.md).
