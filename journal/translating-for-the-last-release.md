# Translating for the last release

Workers are upgraded before gateways, and a gateway of 0.4 gives any run to any worker. So an old worker may have to read what a new one stored.
Two bodies have no form that it knows: kept changes with dropped writes, and a snapshot that shows one. Only the last option was built.

| option | verdict |
| --- | --- |
| Gateways keep such runs from old workers | The gateways are still old |
| The leader refuses an old worker's acceptance | That call does not name the snapshot |
| Write only the old format until the upgrade ends | It loses the dropped writes, on new workers too |
| **Store both** | Chosen. The new body is a field that 0.4 skips, and the rest of the message is the same work in 0.4's terms |

A snapshot's translation is the branch once it has handed back the writes that it showed. That of kept changes has them all, the dropped ones too, on the
oldest of their forks. It is made only if every file and key that they change is the same there, and if the two together are within the body's limit.
A body with no translation begins with a byte that 0.4 refuses. Once the upgrade is complete, none is made.

The release after 0.5 makes none at all, since no node of 0.4 serves beside it. It still reads a body that has one.
