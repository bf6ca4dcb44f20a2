# A clone landed beside a rival's file

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A rival made a folder of the same name, and after a refresh the clone's files landed.

**Cause.** A clone counted as an update of a vendored one if its folder was committed now.

**Fix.** It does only if the run has replaced a committed file there.

**Test.** `TestACloneStaysScratchBesideARivalsFile`.
