"""Which machines take part: who comes, who follows, who leaves, and who leads."""
