"""An agent's part in sharded state: it keeps pieces, has workers update them, and moves them."""
