# Shares across workers

**Problem.** Each worker divided its own cores by weight, which is fair only to a tenant that has work on every worker.
A tenant with one build going was held to its weight's part of that one worker, though it used a hundredth of its share of the cluster.
The model's mixes have two to four workers, so they hid this. `sharemodel -mix builds` has 64 workers and 40 tenants, of which one floods.
With 2 to 4 cores a worker, 98% of its windows were short. The same cause slows a light tenant's wide run.

**Design.** Workers already report each tenant's work in their heartbeats. The leader sums it over about two seconds, and divides by weight.
It answers with each tenant's ratio to the largest sum. A worker multiplies a tenant's work by the square of that ratio before it adds it to the tenant's tag.
A tenant with a backlog at that worker pays in full, and so does everyone while the leader is silent.

| option | verdict |
| --- | --- |
| A longer credit at each worker | 3 s of it made 50 of 80 mixes fall under 90%, against 40 with 1 s. A build would need minutes |
| Workers pool their tags at each heartbeat | Not built. The build uses up its credit in one tick, and then waits half a second |
| A flag for tenants below their share | Not built. It comes a second late, so two busy tenants would take all the cores in turn |
| **A price that follows the ratio** | Chosen |
