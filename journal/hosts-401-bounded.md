# The bounded scatter on 401 hosts

**The questions.** The [97 hosts](hosts-97.md) were too few to show what the bounded scatter was built for, and their runs began seconds after a start.

1. On 401 hosts, where [0.4.0](hosts-401.md) had 5 of 8 blocks late, is the last node faster, also with busy producers and with faults?
2. Is a network that has run for over a minute slower?
3. What do the relay and its kernel compute there, with 50 neighbors on real round trips?

One machine has neither steal time nor the cores for 401 relays at 60 MiB, and the simulator has twice missed what hosts showed.
401 is the size of the earlier series and of the target.

**Then, on 97 hosts.** Which of the request rules costs two thirds of the nodes their 25 to 57 ms? Do deeper windows help a host with much steal time?
Does such a host finish sooner if its cores never halt? Steal time cannot be produced on one machine.
Behind sentries and in a mesh, do the variants that the simulator prefers also win on those hosts?
