"""Pure state machines: events come in, and effects leave through an injected port."""
