"""All that knows of accelerators. Only `cuda` calls one, so a test can stand in for it on a CPU."""
