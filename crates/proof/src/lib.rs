//! Readings, rosters, seals and receipts: all that a verifier needs.
