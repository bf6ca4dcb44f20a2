# A sequencer's hung disk stopped a store from catching up

- **Found by.** A tester of the core, a model that wrote none of the code.
- **How it showed.** An empty store applied nothing for 75 s, though two sequencers were sound.
- **Cause.** A store asked a second sequencer only while a read waited, and none waits for a shard that is catching up.
- **Fix.** After 5 s without an answer it asks the next one too, and stays with whichever answers. The first answer still counts however late, so a slow link loses nothing.
- **Test.** `TestAStoreThatCatchesUpLeavesASequencerThatNeverAnswers`.
