# What chaos found in the stewards

## The problem

The models of the new core check safety. They do not show that a wait ever ends. The first batch of chaos on that core
failed in 28 of 183 runs that aim at stewards, and in 9 of 493 ordinary runs. None had an overload or a start that was
squeezed in. Nearly all had a start that waited for minutes, a stream that stayed stalled, or a picture far below the
optimum in still air.

The quickest way to a cause was to print the state of every steward and flow while the run was stuck. A trace of the
mail helped only where something was late.

## The causes

Seeds above 10^11 are given by their last digits. A seed's faults are aimed by what the relays do, so a seed does not
replay the same faults on later code. Each cause but the sixth has a small test instead.

1. **A bound that nothing asked about** (5005, ..25). When a flow's contact changes, the old bound on its sender stands
   until the new contact answers a permit. That bound is often the top layer, which filled the group. So the allocator
   reserved nothing, had nothing to say, and sent no permit. Now a contact that inherits a bound is sent a permit at once.
2. **Two zones that each waited for the other** (..1432). A contact keeps the obstacle of its last permit when its stamps
   change, but the steward forgets its ruling. Each of two stewards then saw a start that was queued elsewhere, and had
   nothing to say. Now a path that is blocked elsewhere always gets a first ruling. This and the first cause are one
   mistake: an empty ruling was taken to be what the contact already had.
3. **A roll that chased itself** (..57). A start needs fresh answers from all its rivals. Each was called again only
   when its own answer had expired, so on slow hops they were never all fresh at once. Now the answers are renewed
   together while a start waits, and last 2 s and a round trip in place of 0.9 s and a round trip. The first answers must
   still be to calls sent at most 1 s before the start was claimed. The two changes were not measured apart.
4. **A margin that never ended** (..200, ..702, 8047). `Overloads.note_ends` was never called, so a group kept the
   margin of its last overload, once as much as 4.9 times its airtime. My first guess, that the search remembered an
   input from before the roll was complete, was wrong.
5. **Thinning outlasted a preemption** (8053). A stream that resumed within a round trip was still thinned to nothing.
   Now a relay thins to nothing only while it holds an obstacle that stops the stream, whatever a permit says.
6. **A guessed capacity outlasted the guess** (9105). While a guard is silent, its receiver's reading stands in for
   its own. The steward kept that figure after the guard was back and before it had reported, and preempted on it. Now a
   capacity that was only ever a guess becomes unknown again.
7. **Upper layers took 5.5 s to rise after the loss of a steward**, on hops of 150 ms. A new test found this. Members
   leave the dead zone one after another, and each new era needs another roll call. Two changes were both needed to get
   under 5 s: a relay that only receives keeps its stamps when it changes stewards, and a new era replaces the calls that
   are under way. Leaving at once a zone that had never answered was tried too, and was not needed.
8. **A link's sums went below zero** (..5077, ..6021, 34032). They were set to zero when the last path left the link,
   to shed rounding errors. A stream that had left but had yet to be counted again was then subtracted. This was a fault
   of safety: a test loads a link to 120% with base layers. Chaos showed it only as starts that waited, because the
   negative load made a letter unreadable, and its hop sent that letter again for ever, with the later ones in the same
   datagram. The sums are now zeroed when no stream is counted in them, and chaos fails on any unreadable datagram.
9. **Empty seats of an unknown size kept admitted streams from resuming** (..661). Now they keep out only starts.
10. **An unheard rival was counted twice** as a silence ended: once by its stand-in, and once by its partner's claims.
    Now a rival whose partners have all answered has no stand-in. No test had needed the stand-in. Without it, a fade
    after the loss of a steward that served both sides overloads a group, and that is now a test.

## A planted bug

A steward that skips its roll call passed 52 runs. Rivals join a zone unasked within a hop or two, so the roll matters
only while their datagrams are lost, and chaos lost datagrams only on links. A tenth of the runs that aim at stewards now
have two rival zones that cannot hear each other's datagrams while starts arrive. The planted bug squeezes a start in in
4 of the first 12 of those, and the real code in none of 57.

## The result

After all ten mends, on fresh seeds:

| runs | wrong | only late | cut off after 60 s |
| --- | --- | --- | --- |
| 4,859 ordinary | 13 | 8 | 1 |
| 553 aimed at stewards | 4 | 12 | 1 |

None crashed, lost data, overloaded a group or squeezed a start in. Of the 17 that were wrong, 9 missed the optimum, 6
had a request or a stall that outlasted the run's quiet time, one had a needless stall (44514), and one a needless
preemption (44538). Their causes have not been found.

## What is left

- Replacing calls for a newcomer's first era as well changed which of two stewards finished its roll first after a
  silence. That one then admitted all its own starts ahead of the other's earlier ones, because a start that waits for
  a roll call elsewhere gives up its place. Newcomers are now left out, but the race is still there. It overloads nothing.
- After several faults at once, eras and roll calls follow each other, and a stream can resume a few seconds late.
- A guard doubts its steward only after a round trip to it. If a steward three or four slow hops away is lost during a
  fade, a cut of a rival link or a preemption comes too late: by up to 0.9 s so far (..6114, ..8083). A shorter reach on
  slow hops might mend that, and was not tried.
- A steward that has lost a guest can preempt on the guest's last reading (32200).
- One unreadable letter still blocks its hop's mail.
