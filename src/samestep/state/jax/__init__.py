"""JAX's arrays and trees. JAX is used only if the program has imported it."""
