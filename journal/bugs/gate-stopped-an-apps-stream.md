# A gate stopped an app's stream

**Found by** the survey of `60a44b9`.

**How it showed.** A gate that started stopped a confirmed stream named `gate camera`, for good.

**The cause.** It took every name that began with `gate ` for one that an earlier gate had left.

**The fix.** A leftover must have the whole form of a gate's names, the lowest priority, and a `match` for a whole household. The name's form alone was tried first, but an app may choose any name.

A second reader checked that the streams which a gate of 1.0.0 leaves have that form too.

**The test.** `test_a_gate_that_starts_leaves_an_apps_stream_alone_whatever_its_name` in `tests/gate/test_gate.py`.
