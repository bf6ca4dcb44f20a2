# A renamed review lands by half, and twice (open)

- **Found by.** A tester of the fixes to imports, a model that wrote none of the code.
- **How it shows.** The files land without the run's counter, and `apply` lands the run again.
- **Cause (read).** A review is judged only by its own paths.
- **Test.** `faults/imports/renamed-review-lands-by-half-and-twice.sh`, which is expected to fail.
