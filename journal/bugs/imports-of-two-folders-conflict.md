# Imports into two folders conflict with each other

- **Who found it.** A tester, a model that wrote none of the code, with two mirrors under a check of 2 s.
- **How it shows.** Each import of the quieter repository lost to the busier one's, and landed at a later try. Each also left a receipt that says `killed (worker_lost)`, though no worker was lost, which was [another fault](unused-reservation-says-worker-lost.md). Both hosts ended right.
- **Cause.** An import reads all notes as one range, since a note's key starts with its revision and not with its directory.
- **Why it is open.** A key for each directory that every import sets would do. But a client of 0.5 sets none, so its import could land beside a mirror's of the same commits, and an appended line would be there twice.
- **Test.** The script of this name, which is expected to fail.
