"""Whether a machine's results can be believed: proofs, audits and reviews."""
