# Follower groups

A follower group is a roster whose gateways observe the validators and scatter what they pull. Simulated, 60 MiB: the last follower of a group of 60 has a witness
43 ms after its first gateway. If the gateways only answer requests, it takes 5,843 ms, and the backlog grows.
