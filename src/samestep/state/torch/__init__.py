"""What a `state_dict` leaves out of torch's modules and optimizers: their layouts and modes."""
