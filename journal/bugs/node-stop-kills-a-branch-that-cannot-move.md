# `node stop` killed an open branch that could not move yet

- **Who found it.** By reading.
- **How it showed.** A restarted branch waits for a worker that is newer than 0.5. A second `node stop`, or the first after 11 minutes, killed its worker, and the work was gone.
- **Fix.** `node stop` sends a worker that answers one SIGTERM, and then fails instead of killing it.
- **Test.** `upgrades/move-to-0.5-loses-what-it-cannot-carry`, which repeats the order.
