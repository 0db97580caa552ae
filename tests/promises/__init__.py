"""A black-box check of samestep's promises. README.md lists them."""
