# Sequencers stalled with a majority up, since a restarted one ignored a candidate

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** In a simulated group, a candidate with an old term asked a voter that had just rejoined, got no answer, and never learnt the term.
- **Cause.** The rule for restarts dropped every request for a vote in a term that was not later than the voter's own, pre-votes too.
- **Fix.** Such a pre-vote is passed to Raft as one of an earlier term, which it refuses with its own.
- **Test.** `TestARestartedVoterTellsACandidateOfItsTerm`. It was not shown on real processes.
