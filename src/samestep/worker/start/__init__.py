"""How a worker starts: the template that forks it, and the program that it runs."""
