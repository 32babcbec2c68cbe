# The main job on 500 hosts

**The questions.** The customer has 800 validators. The only run of that size, [on 1,000 hosts](host-series.md#1000-hosts), had 8 of 12 blocks late, with a design that has since been replaced.

1. On 800 hosts, with a fifth failing and returning, is any block late? If so, is the cause the producer, the roster's size, or single hosts?
2. How do 0.4.0 and the bare relay do on the same hosts, in alternating runs?
3. If 60 MiB is late, is the rest of the customer's range of 20 to 60 MiB on time?
4. Do gossipsub and libtorrent keep their distance at this size?

[401 hosts](hosts-401-bounded.md) cannot answer them: the last of 800 is a more extreme host than the last of 401, and the simulator has twice missed what hosts showed.
800 is the smallest size of the promise.

**800 hosts were not available:** the provider refused more than 500. So the questions are asked of 500, and there is a fifth:

5. Does a roster of 1,000 cost anything on real round trips? Two relays then share each host, with witnesses of half the size.
