"""A machine that holds no slot applies committed results in order, and others supply them."""
