# Small transactions for small routers

A file of 1,500 households got a relay killed on a router of 128 MB. The kernel had run out of memory in `nf_tables_setelem_notify`. While any program listens for changes of rules, it holds a page for each element until the transaction has committed.

| option | verdict |
| --- | --- |
| Stop listening, and poll the ruleset's generation. | Another program may listen too, and a flushed firewall would be noticed later. In one trial with no listener the restart was still killed. |
| **At most 512 elements in a transaction.** | Chosen. It bounds those pages to about 4 MB, and also what `nft` must parse. |

A large change is no longer atomic. Deletions go first, and a key's new value goes with the deletion of its old one. A test reads the kernel's announcements to check both bounds. On an emulated 32-bit ARM router of 128 MB with 1,500 households, the old code was killed again. The new code held its grant and its ceiling, and resumed after SIGKILL, in three runs of three, with 42 to 54 MB available.

`SO_SNDBUFFORCE` is 31 on MIPS, and 32 elsewhere. Debian's kernel headers for arm64, armhf, i386, mipsel, powerpc, riscv64 and s390x agree on our other numbers:
`SO_ATTACH_FILTER`, `SO_MEMINFO`, `SO_TIMESTAMP_NEW`, `SO_MAX_PACING_RATE` and `SIOCGSTAMP`. SPARC's differ, and it is not supported.

## The restart that hung

On emulated s390x, a relay sometimes gave no listing for minutes after a restart. That happened again in one of two runs, and the relay was not hung: its log showed that it had caught up and resumed its stream within 12 s, and it went on talking to its neighbour.
The connection to its API timed out. The guest's uplink, which has none of our queues, had received only 1,605 packets, although about 170 a second had been sent to it for four minutes. So the emulated network card had stopped receiving.
The same on the other card would explain the run in which a relay never heard its neighbour again. Why the card stopped was not traced. Three restarts on emulated ARM did not show it.
