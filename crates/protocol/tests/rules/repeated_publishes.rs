//! A repeated publish reaches the nodes that lack the witness at once, and delays nothing else.
