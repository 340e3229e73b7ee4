# Sweeping chaos with crowds

## The question

Do the promises hold in thousands of fresh runs of chaos, now that it has crowds of up to 1,000 streams? And what have the changes to the protocol cost `evening` and `town`?
A run with a crowd takes about 15 s of a core, so 5,000 runs need one machine of 32 cores for about half an hour.
