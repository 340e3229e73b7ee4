# The doctor missed a relay that could not write

**Found by** a tester of the operator's tools.

**How it showed.** `/healthz` said that the disk refuses writes, and `airfare doctor` found no fault. Its advice to point `data_dir` elsewhere led to a folder that the packaged service cannot write.

**Cause.** The doctor tried the disk itself, outside the service's sandbox, and did not read `disk_failing`.

**Fix.** It reports that field, names `ReadWritePaths=`, and advises mounting a disk in the same place. A home whose only voter cannot write still calls itself healthy; that neighbour's doctor reports it.

**Test.** `test_a_relay_that_cannot_write_is_a_fault`, in `tests/daemon/test_doctor.py`.
