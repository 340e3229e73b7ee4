# Small transactions for small routers

A file of 1,500 households got a relay killed on a router of 128 MB. The kernel had run out of memory in `nf_tables_setelem_notify`. While any program listens for changes of rules, it holds a page for each element until the transaction has committed.

| option | verdict |
| --- | --- |
| Stop listening, and poll the ruleset's generation. | Another program may listen too, and a flushed firewall would be noticed later. In one trial with no listener the restart was still killed. |
| **At most 512 elements in a transaction.** | Chosen. It bounds those pages to about 4 MB, and also what `nft` must parse. |

A large change is no longer atomic. Deletions go first, and a key's new value goes with the deletion of its old one. A test reads the kernel's announcements to check both bounds. It has not been run again on an emulated router.

`SO_SNDBUFFORCE` is 31 on MIPS, and 32 elsewhere. Debian's kernel headers for arm64, armhf, i386, mipsel, powerpc, riscv64 and s390x agree on our other numbers:
`SO_ATTACH_FILTER`, `SO_MEMINFO`, `SO_TIMESTAMP_NEW`, `SO_MAX_PACING_RATE` and `SIOCGSTAMP`. SPARC's differ, and it is not supported.
