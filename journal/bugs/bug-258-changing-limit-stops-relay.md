# Bug 258: a changing witness limit stopped a running relay

**Found by** a language model testing faulty peers on real processes.

**Symptom.** A faulty sentry reported commitments at all heights, stopped answering, and alternated its reported witness limit five times a second. Its private node
accepted and signed nothing, although its other sentry was honest. Two faulty peers did the same to a roster node.

**Cause.** Each rise of a limit repeated catch-up at every height that any peer had reported, and restarted the wait for that peer.

**Fix.** Catch-up drops no commitment for its length: it keeps an oversize one as tentative. A rise therefore repeats catch-up only at the heights of those that it
releases. It still asks the peers for what was refused outside of catch-up. Rises that are less than 4 s apart share such a pass.

**Cost.** After two rises within 4 s, a refused commitment without a header returns up to 4 s later.

**Test.** `changing_witness_limit_delays_no_block_and_causes_few_requests` in `crates/commitment-store/tests/rules/catch_up_delays.rs`.
