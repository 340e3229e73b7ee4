"""`airfare gate`: asks for air on behalf of households, whose apps never will. docs/gate.md describes it."""
