# The bounded scatter, the rate controller and the new event loop on 97 hosts

**The question.** The scatter, the rate controller, the rule for starved nodes and the event loop's rounds were designed in the simulator and on one machine.
Neither has real steal time, real round trips under real TCP, or a kernel that shares two cores with the relay, and the simulator has twice missed what hosts then showed.
Does the new code deliver at least as fast as 0.4.0 and the bare relay on such hosts, with and without faults, and at what CPU time?
97 hosts is the smallest existing scenario that has all six regions and more nodes than a scatter has recipients.
