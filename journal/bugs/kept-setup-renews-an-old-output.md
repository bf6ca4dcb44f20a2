# A kept set-up made an old output look current

- **Who found it.** A tester, a model that wrote none of the code, by comparing warm and cold checks after 20 kinds of step.
- **How it showed.** A step unpacked an old output with `tar`, or copied it with `cp -p`. A cold check's `make` built it again and refused a bad source. A warm one found it new, and the bad source landed.
- **Cause.** A `branch.Write` had no date, so each file got the time of a write.
- **Fix.** A date from before the checkout, or from the future, is kept. One from the step's own time only gives the file its place among the step's writes. One of the checkout's times would differ in the next checkout, so such a step runs each time. A check that is made ahead keeps its record, since no program looks at its files.
- **What failed on paper.** Keeping every date would make `cp -p lock stamp` older than the next checkout's `lock`.
- **Test.** The script of this name, `TestARecordKeepsTheDatesThatItsStepGave` and `TestOnlyALastRecordMayHaveACopiedTime`.
