# A gateway's restart ruined a restore

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** An orderly restart of one gateway while restore loads snapshots fails the restore, leaving a cluster without tenants' settings or queue that refuses a second restore.

**Cause.** A try to store a snapshot that was cut short used up the snapshot's id.

**Fix.** A later try takes it over, and a gateway that is stopping finishes the one in hand.

**Test.** `faults/operator/gateway-restart-ruins-a-restore.sh`.
