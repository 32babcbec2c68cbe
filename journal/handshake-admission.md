# Who pays for a handshake

## Problem

In `d7c1c22` a handshake was charged to its source address, with a larger allowance for addresses that the roster
resolved to. Reading the limits showed three ways to keep an honest peer out:

- Nodes behind one address shared one allowance, so a removed node that kept dialing used up that of the others.
- A node whose connections leave from another address than its roster entry (NAT, a private node) counted as unknown,
  and four addresses could empty the 256 handshakes that all unknown ones shared.
- Handshakes ran on the API's thread. A fifth of 800 nodes had a burst of 160 x 72 handshakes: at 0.2 ms each, 2.3 s
  (computed, not measured). A producer's own 400 dials would have taken 80 ms from its upload.

## Options

| Option | Result |
|---|---|
| Larger allowances per address | Moves the limit, and raises what a banned peer can cost. |
| Refund a handshake that ends with an admitted identity | The removed node's handshakes are not refunded, and still empty the shared allowance. |
| The identity in clear, before the handshake | Anyone can spend another node's allowance, and a private node is disclosed. |
| A secret preamble before TLS | Works, but a node of another version logs "corrupt message" instead of the two versions. |
| **A secret of the two identities as the TLS server name** | Chosen. |

The hint is a hash of the X25519 secret of the two identity keys. The listener computes one for each known peer, peeks at
the ClientHello, and looks it up: no asymmetric operation precedes admission. Someone on the path can replay a hint, but can
also drop the packets. A peer whose own allowance is empty, or that is only in an older roster, falls back to its address's.
The limiter no longer needs DNS. Since 0.5.0 it computes the hints only when a shared limit is reached: see [Mass restarts](mass-restarts.md).

Before the first byte nothing identifies a client, so those sockets are in a pool that closes the oldest of the source with
the most. The same pool holds handshakes in progress, and API connections that have not shown the token: 4,096 idle sockets
used to block `/healthz`. All pools together take at most half of the limit on open files.

## Evidence

With real processes: 200 known peers connect at once from an address whose allowance an unknown node has emptied, and a
relay limited to 256 descriptors delivers a block while 780 idle sockets are opened to its three ports.
