# Bug 553: a long range charged its honest holder useless bytes

**Found by** a language model that measured ranges on real processes.

**Symptom.** After about 16,000 small witnesses, the reader counted about 40 useless bytes for each. That ends in a pause of its reads.

**Cause.** In virtual time, the holder followed 9,859 of 24,000 witnesses of 10 KiB with an offer. It arrives after the reader has closed the transfer, so it is a routine frame. Thousands a second exceed the control budget.

**Fix.** A useful chunk refunds 1/64 of its length to that budget. The flood cap already exempts half of it. The same range then had no useless byte, against 38,250.

**Cost.** None for honest peers. The offers are still sent, also by 0.5.0.

**Test.** `useful_chunks_pay_for_the_routine_frames_of_a_long_range` in `crates/peers/tests/rules/budgets.rs`.
