"""Object stores, against a real S3 server on loopback."""
