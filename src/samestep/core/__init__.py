"""Pure functions and the records that every other layer shares."""
