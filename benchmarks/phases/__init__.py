"""Shows where the time goes in a run of real relays. `probe` takes the measurements, and `table` sums them up."""
