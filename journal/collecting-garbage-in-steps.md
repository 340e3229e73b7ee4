# Collecting garbage in steps

A relay [put off full collections](a-gateway-on-linux.md) while streams ran, and made one when it passed 370 MB. That paused it for 3 s, and stalled every stream for about 12 s (W34).
It was thought to need a relay beyond its limits, since "streams leave no cycles behind". But every start with no number left its HTTP request in a cycle, 6.8 kB each, so a busy gateway got there in about 20 minutes.

## Is there garbage without that leak?

[Redirecting every start](redirecting-every-start.md) removed the leak. My first plan was to stop there, never collect a large heap, and test that nothing leaves cycles.
That was a wrong guess. `experiments/gateway/cycles_under_faults.py 100 112` plays twelve runs of random faults, and finds 16 kinds of cycle in relays that kept running.
The largest is a steward that has been replaced, with all its books. A relay that starts afresh after a pause drops all its flows in the same way. So garbage comes with faults, and a gateway that always has streams would never free it.

## Options

| option | why not |
| --- | --- |
| Break each cycle where its owner is dropped | 16 places today, and aiohttp's own. The next new cycle brings the stall back, and no bound holds by construction. |
| Collect only when that is predicted to be quick | Garbage raises the prediction, so on a small board the moment may never come. |
| Refuse starts when memory is nearly full | Starts do not make the garbage. |
| Find the garbage in a forked child | The collector writes to every container, so the child doubles the memory. |
| **Mark in steps, and let Python collect only the rest** | Chosen. It works for any cycle, whoever makes it. |

Python 3.11 cannot collect a part of its old generation. But `PyObject_GC_UnTrack` and `PyObject_GC_Track`, which are in the stable ABI, move an object to the youngest.
So our marking only proposes, and Python's collector decides. A mistake in the marking can cost time, but cannot free an object that is in use.

## Measured

`python -m benchmarks.gateway 3000 --churn 100 --churn-rate 25 --villages 6`, once, on three shared server cores. After each collection in steps, a probe timed a full one. Times are of the processor.

| heap, in blocks | all steps | longest step | a full collection | objects that it still found |
| --- | --- | --- | --- | --- |
| 420,000 | 0.29 s in 16 s | 7 ms | 75 ms | 9 |
| 590,000 | 0.37 s in 14 s | 11 ms | 78 ms | 0 |
| 847,000 | 0.49 s in 17 s | 13 ms | 164 ms | 9 |

It costs three to five times a full collection in all, and takes 3% of the relay's time while it lasts. It runs each time that the heap has grown by 15%, so a steady gateway runs none.

Two steps still grow. The longest lists the heap, which takes about a tenth of a full collection's time. At a home's limits I estimate 50 ms, or 0.3 s on a small board, against the 1.05 s that stall a sender.
The other frees one group of garbage, such as one zone's books. The largest group of all, a paused relay's old state, is collected at once instead, before the relay tells its neighbours that it is back. That lengthens the pause by one full collection, and stalls nothing that runs.

## Headers

The limit of 16 KiB covered only a connection's first request, and 500 followers with 800 kB of headers took 880 MB. Every request is now measured when it reaches its handler, and heads that wait behind a follower count as unfinished.
The first version raised an HTTP exception, whose traceback kept each request in a cycle, and the same 500 callers still took 87 MB. Returning a response takes 1 MB.
