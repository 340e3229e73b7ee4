"""Sessions that outlive a disk: each home keeps its ledger on its own disk and on those of its witnesses."""
