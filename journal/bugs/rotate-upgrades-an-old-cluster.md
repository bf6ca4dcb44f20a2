# `rotate certificates` upgraded an old cluster

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** On a local cluster of an older release, the new program restarted every node as itself, in the wrong order and with no backup.

**Cause.** It rewrote the nodes' files and restarted them before it asked the cluster anything.

**Fix.** It first asks a gateway for the cluster's [oldest release](../shutting-out-old-releases.md), and refuses unless that is its own. So the cluster must be up, also one from `init`.

**Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.
