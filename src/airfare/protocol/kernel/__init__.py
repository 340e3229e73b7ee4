"""What makes overload impossible, as pure functions of plain values. `make verify` explores them exhaustively."""
