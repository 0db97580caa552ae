"""Manifests, corpus formats and record readers."""
