"""The program's state: how it is saved, restored, digested and checked."""
