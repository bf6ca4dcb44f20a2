# A mirror skips a review's check (open)

- **Found by.** A tester of the fixes to imports, a model that wrote none of the code.
- **How it shows.** The operator's mirror lands a review that its tenant's check would refuse.
- **Cause (read).** Only an import with the operator's rules lands a review as its tenant.
- **Test.** `faults/imports/mirror-skips-a-reviews-check.sh`, which is expected to fail.
