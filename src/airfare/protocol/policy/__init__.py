"""Decides which streams should get the airtime. Policy only advises, so a mistake costs quality but never overloads."""
