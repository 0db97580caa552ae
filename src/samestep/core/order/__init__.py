"""Which records each step holds: a pure function of the manifest, the seed and the step."""
