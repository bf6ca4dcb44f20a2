# A log did not say that it was masked

- **Who found it.** The notice's author knew of live runs. A tester, a model that wrote none of the code, found the case of a move.
- **How it showed.** `logs` printed `***` with no notice while the run was live, and even after its end if it had moved.
- **Cause.** Only the receipt had the flag, and only the last worker set it.
- **Fix.** Live frames have it too, and it moves with the output.
- **Test.** `TestALogSaysThatItIsMaskedWhileItsRunIsLiveAndAfterAMove`.
