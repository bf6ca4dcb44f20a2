# A lock on an image's file is felt by another tenant (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** `flock -n` on a read-only file failed while another tenant's run held it.

**Cause.** Sandboxes bind the same inodes, and locks belong to inodes.

**Fix.** None was tried. Each tenant would need inodes of its own, from an overlay of the image and of `/usr`, which workers do not need today.

**Test.** `faults/tenants/lock-on-an-image-stops-another-tenant.sh`, which is expected to fail.
