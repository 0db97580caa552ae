"""Starts a job's coordinators and agents, and keeps them running until the job ends."""
