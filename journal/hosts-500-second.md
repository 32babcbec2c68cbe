# The main job on 800 hosts

**The questions.** The network is meant for 800 validators, and has run on at most [500 hosts](hosts-500.md). [100 hosts](hosts-sockets.md) cannot answer these: the last of more hosts is a more extreme one.

1. With a fifth failing and returning, is any block late, and is the last node's median within twice the floor? How does 0.5.0 do on the same hosts?
2. How do the time and the CPU time compare with the bare relay's?
3. Are private nodes on time, with a fifth behind sentries?
4. At which block interval do blocks become late, and does the network recover from an overload?
