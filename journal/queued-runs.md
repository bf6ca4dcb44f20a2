# Killing a run that is not accepted yet

## The problem

A run that waits for [admission](admission.md) is known only to its worker. So `kill` said that there was no such run, an interrupted
`run` said that the outcome was unknown, and `kill --tenant` freed the seats for the rest of the flood. In each case the run then
started. A pause was right already: the run is refused when its turn comes.

## Options

These were reasoned, not raced.

| option | verdict |
| --- | --- |
| Accept runs before they wait | A flood would fill the log and the run table, which admission exists to prevent |
| Drop the run from the queue, and answer with an error | Nothing durable says so. A client whose gateway has just died sends it again, and it runs |
| The leader notes the time of a tenant's kill, and refuses older requests | It needs a clock that gateways share, and does nothing for one id |
| **Ask every worker, which has the leader accept and kill the run in one step** | Chosen. Every later request for the id finds the receipt |

The cost is one call to each worker for `runs`, for `kill --tenant`, and for a kill of an id that the leader does not know.

- Such an acceptance ignores a pause and the quota of live runs. Operators pause and then kill, and a refusal would invite the
  caller to try again. It does not ignore a full disk or the tenant's bytes.
- A silent worker may hold the run, so the kill answers `unavailable` and the client repeats it until that worker is given up.
  Live runs are killed at the first try all the same.
- A killed run keeps its place in admission's line, and gives its seat straight back. That spares the fair queue a removal.
