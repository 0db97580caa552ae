"""Reads, checks and reruns what a job has left in its folders."""
