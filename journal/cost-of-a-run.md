# What the roles spend on a run

**The problem.** With [a queue for each resource](a-queue-for-each-resource.md), a worker's CPU for a landed `tidewater` run rose from 3.6-4.2 ms in release 0.3 to 5.2-5.7.
`perf record` of the worker showed why. Release 0.3 stopped looking at a light tenant's sandbox once it slept. Admission now sampled every sandbox's threads and memory
six times in its first 1.3 s, and then each second. That took a sixth of the worker. Reading tenants' CPU time and setting their weights took another 4%.

## Kept

- **A light tenant's sandbox is sampled every 2 s once it sleeps and has stopped growing.** A tenant is light while its usual run computes for under 50 ms. One run of a second ends that,
  and a tenant with no ended run is not light. The price is that such a sandbox is seen to wake up to 2 s late, where others are seen within 1 s.
  The second sample stays, since only it shows that memory has stopped growing.
- **A sandbox's cgroup files are opened from the tree's top.** Walking their paths, and joining them, was a third of a sample.
