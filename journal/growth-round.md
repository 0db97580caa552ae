# The growth round
