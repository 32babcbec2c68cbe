//! A node fetches what it has missed, without a header and at the rate of its link.
