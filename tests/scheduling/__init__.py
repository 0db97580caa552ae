"""The order and the pace of a parallel run. The Makefile loads `plugin` into pytest."""
