# One run's `-vettool` changed what another's reported

- **Who found it.** The author named the risk. A tester, a model that wrote none of the code, showed it.
- **How it showed.** A project's tool took its settings from a file. After a dry run had changed them, the next run got that run's facts about a library, and landed a report that lacked a finding.
- **Cause.** Go's key for facts covers the tool's version, and not the files that it reads.
- **Fix.** A command with `-vettool`, `-fixtool` or `-toolexec`, in its arguments or `GOFLAGS`, neither gives nor takes facts.
- **What is left.** Read, and not tried: packages that are compiled under a `-toolexec` are still shared, so one that changes the compiler's output must change its version too, as Go asks.
- **Test.** The script of this name.
