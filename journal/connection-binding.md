# A connection counts only for the two parties that meant it

[Bug 412](bugs/bug-412-forwarded-dials.md) needed a proof, from dialers of 0.5.0 too, that a dial was meant for its listener.

| Option | Result |
|---|---|
| Only the dialer checks, before it authenticates | Leaves every dialer of 0.5.0 exposed during the upgrade |
| Admit a connection at its first frame | Not built. A dialer sends none to a wrong listener, but this delays each admission, and needs a new state in the core |
| **The listener requires its dial hint, and the dialer checks first** | Chosen. The hint is in the signed transcript, and names both identities |

A missing hint must be refused too: a dialer omits it if the dialed identity is no point on the curve, which a hostile roster entry could arrange.

| Place | The dialer checks first | The listener needs the hint | Wire bytes |
|---|---|---|---|
| Peer connections | Yes | Yes | The core's budgets |
| Queries, probes, and a member's dial for `doctor` | Yes | Yes | 83 KiB for each frame; probes are charged by them |
| `doctor`'s listener for a stopped relay | | Yes | The handshake's 24 KiB |
| A mismatch | Yes | No: it ends in a log line, and has no effect on any identity | The handshake's 24 KiB |
| The signer | Yes | No: relays of 0.5.0 send none. A forwarded connection has no key, displaces nothing, and is closed after 60 s | 24 KiB until a listed relay has authenticated |
| Web3Signer | By its certificate | | |

## Liveness

The kernel's idle time stays the measure, because it also sees bytes that a busy event loop has not read. While the bytes read and the bytes waiting complete no record, the time since the last authentic record replaces it.
The simulator has no records, and still counts any part of a frame. That differs only on connections [below 8 kbit/s](bugs/bug-424-slow-connection-never-completes-record.md).

## What is still charged without authentication

The bytes of a record that fails authentication, and those read with it, are still charged as useless to the connection's identity. Otherwise an identity could send 320 KiB for free with each reconnect, five times the flood cap.
With the hint, only a party on the path that the dialer chose for this listener can insert them, and it can cut that path anyway. The charge pauses reads, and never bans or leaves evidence.
