package main

// A rule is one story, which every client must play alike.
type rule struct {
	name string
	// steps are the driver's, and results its lines.
	steps, results string
	// answers says how the gateways treat each call but GetHead, in turn. The last stands for all later calls.
	answers string
	// requests, if set, is what they must get, without immediate repeats. Ids that the client chose are id1, id2 and so on.
	requests string
	gateways int
	// certificate is what the gateways show, if they use TLS: see makeTrust. With any but "own" they must get no request.
	certificate string
	// givesUp says that the story ends with the client's patience, so that is short.
	givesUp bool
}

var rules = []rule{
	{name: "a token goes to its own cluster's gateway", certificate: "own", steps: "start:a logs:a", answers: "ok", results: "started; 0123"},
	{name: "not to another cluster's", certificate: "foreign", steps: "start:a", answers: "ok", givesUp: true, results: "unavailable"},
	{name: "nor to one that only shows the authority", certificate: "borrowed", steps: "start:a", answers: "ok", givesUp: true, results: "unavailable"},
	{name: "nor to a worker", certificate: "worker", steps: "start:a", answers: "ok", givesUp: true, results: "unavailable"},
	{name: "nor to a retired certificate", certificate: "retired", steps: "start:a", answers: "ok", givesUp: true, results: "unavailable"},
	{name: "a refusal is waited out", steps: "start:a", answers: "refuse refuse ok", results: "started", requests: "Run a"},
	{name: "refusals alone prove that nothing started", steps: "start:a queue:b campaign:c", answers: "refuse", givesUp: true,
		results: "refused; refused; refused"},
	{name: "a run keeps its id, and says that it is sent again", steps: "start:", answers: "refuse drop fail ok",
		results: "started", requests: "Run id1; Run id1 resent"},
	{name: "a queued run keeps its id", steps: "queue:", answers: "drop ok", results: "started", requests: "QueueRun id1"},
	{name: "no refusal is final after a lost reply, for that id alone", steps: "start:a start:a queue:a start:b",
		answers: "drop refuse", givesUp: true, results: "unknown; unknown; unknown; refused"},
	{name: "nor is one that the gateway calls unavailable", steps: "start:a", answers: "drop doubt", givesUp: true, results: "unknown"},
	{name: "a gateway that is unavailable may have accepted the run", steps: "start:a", answers: "fail", givesUp: true, results: "unknown"},
	{name: "any error after a lost reply leaves the outcome unknown", steps: "start:a", answers: "drop missing", results: "unknown"},
	{name: "an accepted run is no longer in doubt", steps: "start:a start:a start:a", answers: "drop missing ok refuse", givesUp: true,
		results: "unknown; started; refused"},
	{name: "a reply that is cut off is no reply", steps: "wait:a exec:a", answers: "half ok half ok", results: "committed; 0123"},
	{name: "the caller's fault is not repeated", steps: "wait:a wait:a", answers: "missing ok", results: "not_found; committed"},
	{name: "a read gives up with its patience", steps: "wait:a", answers: "fail", givesUp: true, results: "unavailable"},
	{name: "another history is an error of its own", steps: "wait:a logs:a", answers: "history", results: "history; history"},
	{name: "a gateway that freezes is left", steps: "start:a", answers: "freeze ok", gateways: 2,
		results: "started", requests: "Run a; Run a resent"},
	{name: "a stream leaves it too", steps: "logs:a", answers: "stall ok", gateways: 2, results: "0123"},
	{name: "each try of a kill has a new position and one id", steps: "kill:a", answers: "drop fail ok",
		results: "committed", requests: "Kill a id1 fenced"},
	{name: "so has a change of settings", steps: "tenant:red", answers: "drop ok", results: "set", requests: "SetTenant red id1 fenced"},
	{name: "and a campaign's call", steps: "campaign:c retry:c", answers: "drop ok drop ok",
		results: "started; started", requests: "StartCampaign c fenced; ControlCampaign c id1 fenced"},
	{name: "a campaign whose reply was lost may have started", steps: "campaign:c campaign:c", answers: "drop refuse", givesUp: true,
		results: "unknown; unknown"},
	{name: "a lost change of settings is never called refused", steps: "tenant:red", answers: "drop refuse", givesUp: true,
		results: "unavailable"},
	{name: "a commit is one call, however often it is sent", steps: "commit:a", answers: "drop pending fail ok",
		results: "committed", requests: "Commit a id1"},
	{name: "a commit that is under way may land", steps: "commit:a", answers: "pending refuse", givesUp: true, results: "unknown"},
	{name: "a conflict is confirmed", steps: "commit:a", answers: "conflict", results: "conflict", requests: "Commit a id1; Commit a id1 heard"},
	{name: "a command runs once, and its output comes once", steps: "exec:a", answers: "drop ok drop pending ok",
		results: "0123", requests: "Exec a id1 from 0; Exec a id1 from 2"},
	{name: "output has no gap or repeat", steps: "logs:a", answers: "break cut drop refuse ok", results: "0123"},
	{name: "a diff has each file once, and whole", steps: "diff:a", answers: "break cut ok", results: "large:3:4 small:0:1"},
	{name: "a stream that never gets further ends", steps: "diff:a", answers: "break", givesUp: true, results: "unavailable"},
	{name: "an export stays at its version", steps: "files:", answers: "break ok", results: "a:1 b:4", requests: "Export; Export at 7"},
	{name: "a watch goes on where it was, in the same history", steps: "watch:3", answers: "break ok",
		results: "1 2 3", requests: "Watch after 0; Watch after 2 in first"},
	{name: "an import is one run, whose tries are numbered", steps: "import:", answers: "drop ok",
		results: "committed", requests: "Import id1 id2 try 1; Import id1 id2 try 2"},
	{name: "an import whose reply was lost may have landed", steps: "import:a", answers: "drop missing", results: "unknown"},
}
