# Bug 36: After repeated outages, a private node redialed seconds late

**Found by** a language model testing delivery.

**How it showed.** After four outages of 5 to 9 s within a minute, a block took 3.2 to 3.5 s to reach a private validator.

**Cause.** The silence before a redial doubles, up to 16 s, if the dial that replaces a silent connection is quick: the path then worked, and a queue
caused the silence. But a dial times out after 1 s, so an outage gives failed dials and then a quick one, and counted as a queue too.

**Fix.** A dial that fails during the silence marks the connection, and its replacement starts again at 2 s (`crates/peers/src/connection.rs`).
An outage that ends before the first redial still looks like a queue, and doubles the silence for at most 60 s.

**Cost.** None.

**Test.** `repeated_outages_do_not_delay_the_redial` in `crates/peers/tests/rules/dialing.rs`.

**Since 0.5.0,** the silence never doubles: see [Broken connections](../broken-connections.md).
