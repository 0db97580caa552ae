"""The program's own loading, which runs ahead of the steps in other processes."""
