# A lock on an image's file is felt by another tenant (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** `flock -n` on a read-only file failed while another tenant's run held it.

**Cause.** Sandboxes bind the same inodes, and locks belong to inodes.

**Fix.** None yet. Each tenant would need inodes of its own, from an overlay of the image and of `/usr`, which workers do not need today. That makes every run dearer. These are medians of CPU time outside a sandbox, with the first two columns taken alternately on a busy machine:

| program | bound `/usr` | overlay | first use of a new overlay |
| --- | --- | --- | --- |
| `sh` and `cat`, 1,500 times | 2,353 µs | 2,418 µs | 2,850 µs |
| Python with two imports, 150 times | 33.2 ms | 34.5 ms | 34.3 ms |

The last column is of 40 trials. Each tenant would also need a root of its own, built every 10 s on the launcher's one thread. Locks on the program's binary and on `/dev/null` would still be shared.

**Test.** `faults/tenants/lock-on-an-image-stops-another-tenant.sh`, which is expected to fail.
