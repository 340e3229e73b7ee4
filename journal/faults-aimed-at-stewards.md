# Faults aimed at stewards

A steward's failure matters most in the second or two in which it has a decision to make. The usual chaos runs aim at homes, replicas and paths,
on meshes of at most 12 relays, so they meet that moment only by luck.

## The design

Seeds from 10^11 draw larger meshes, many with a single channel, and some with dead ends that lead to a likely steward. An ambush picks an occasion
(a fade, a deep fade, a start or a change of hearing) and a moment near it. At that moment it asks the relay's status who its steward is, and hits that relay or the way to it.
Half of the time it then waits for a successor, and hits that too. In 16 runs, 48 of 89 faults fell on a relay that was then another relay's steward.

Starts and changes of hearing are drawn beforehand, and faults are aimed at them, so a saved scenario has everything that the run had.
Starving is a hazard and not an event, so it has a climate of its own. Otherwise it would have excused breaches in the scenarios that were already saved.

## What went wrong

- **A saved run did not replay exactly.** Each fade that chaos adds gave every relay one more survey, which a replay lacks. With a slow processor, that moved a grant by 1.3 ms.
  The new seeds hide such surveys. The older seeds keep them, so that they keep their runs.
- **The first 127 runs all passed, and showed nothing.** The status did not yet name the stewards, and chaos passed a policy that selected the other core.
  Counting the faults that fell on a steward gave 0. A test now requires that the relays of a chaos run name their stewards.
- **A steward that skips its roll call was not caught** by an overload or a squeezed start in 16 runs. How many runs that takes has not been measured.

## The judge's search for lineups

The judge follows every set of five neighbours that a home may have chosen as its replicas. A hub of 23 has 33,649, and each one listed all the others again.

| option | seed 200158 |
| --- | --- |
| as it was | minutes |
| list each choice once, and merge neighbours with the same history | 0.3 s for each change of a link, and no end within a minute. A restart finds its neighbours one by one, so no two histories are the same |
| a set of lineups as an array of flags, with seats counted by bit masks (chosen) | 1.2 s in all. Seed 300414 takes 4.6 s |

On 1,500 random histories of up to nine neighbours, the old and the new search gave the same sets of states.

## The simulator's own time

Of a simulation of `evening` with 40 relays, the simulator's own code takes about an eighth, spread over many small functions, so it was left alone.
The garbage collector mattered more on a large mesh, because all relays share one heap. It now runs after 100,000 new objects, in place of 700.

| time in the collector, on a shared machine | before | after |
| --- | --- | --- |
| 40 relays for 40 s, three alternating runs with identical records | 0.69, 0.71, 0.81 s of 13 to 17 s | 0.23, 0.35, 0.32 s of 11 to 17 s |
| the first second of 600 relays, one run each | 15.7 s of 47 s | 3.2 s of 33 s |
