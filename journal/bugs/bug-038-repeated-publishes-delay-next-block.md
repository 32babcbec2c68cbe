# Bug 38: Repeated publishes delayed the producer's next block

**Found by** two language models, testing commitments and suspected faults.

**How it showed.** A restarted producer published its eight unfinalized witnesses again. Its next block took up to 4.4 s.

**Cause.** Each repeat started a scatter to peers that ignored it. The chunks used up the producer's credit, each scatter ended only by its
timeout, one after another, and the new block waited behind them.

**Fix.** The origin of a repeat, and its sentry, send a query with the announcement, and scatter only to peers whose answer shows that they lack the witness.
A repeat goes after every first publish, and holds up no other repeat while nobody has asked for it.

**Cost.** A repeat that peers need starts one round trip later.

**Test.** `repeats_of_delivered_witnesses_are_not_sent_and_do_not_delay_the_next_block` in `crates/protocol/tests/rules/repeated_publishes.rs`.
