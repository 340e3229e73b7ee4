# A stall needs evidence about that stream

## The problem

A relay [carries no stream that it cannot shape](no-stream-where-it-cannot-be-shaped.md), and it guessed at flow offloading from three counters. Each guess stalled every stream of an interface for ten minutes.
Testers raised it in three ordinary ways: pings on a second network, a pause of the relay, and a replaced queue. No tester has ever met real offloading.

## The options

| option | verdict |
| --- | --- |
| Delete the guesses, and trust the list of flowtables | It misses offloading by iptables or by a vendor's driver, so such a stream would be `active` and unshaped. |
| Count only packets to a stream's address | It needs a second table of prefixes in the kernel, which follows every start and stop. |
| Count only flows whose last class was a stream's | It misses a connection that was offloaded before its stream began, which is the usual order for a viewer. |
| **Count only flows that the rules have classed before** | Chosen. Offloading takes a flow over after its first packets, and a VLAN's flows never meet the rules. It needs one more comparison in the program that is already there. |

That mends one counter. Two more rules cover all three, and whatever else may fool them:

- A suspicion stalls only the streams whose own packets the rules have not counted for 2 s. A stream that flows through the rules is never stalled by it.
- A suspicion lasts for 7 s after its last evidence, where it lasted for 600.

## The cost

Under real offloading with no other traffic, a stream is now tried again every 10 s or so, and is `active` and unshaped for the 2 to 5 s in which the evidence comes back.
Without eBPF, 200 kbps on a macvlan still raise a suspicion. It stalls idle streams and refuses starts while that traffic lasts.
