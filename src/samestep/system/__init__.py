"""What samestep needs from Linux and from Python's runtime. Nothing here knows of a job."""
