"""The rules that prevent overload, written as pure functions of plain values.

`make verify` explores reservations, budgets and reads exhaustively. Cuts, preemption and admission are tested on
samples.
"""
