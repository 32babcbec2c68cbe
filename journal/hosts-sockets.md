# Sockets on 97 hosts

**The questions.** Three late cases appear only on real hosts. Neither the simulator nor pauses on one machine have shown their cause.

1. A producer with much steal time writes its first copy in 550 ms, but half of the nodes finish up to 950 ms later. Where do the bytes wait?
2. Why does a private node take up to 4.2 s while its sentries are on time, and a mesh node 2.4 s?
3. What does a receiver with much steal time wait for, and where does its host's CPU time go, beside the bare relay's?

97 hosts are the smallest set on which all three were seen.
