package api

// HistoryHeader has the id of the History whose versions a call means. In any other, the call fails.
const HistoryHeader = "Branchyard-History"

// DefaultListLimit is how many runs or commits a request lists if it gives no limit.
const DefaultListLimit = 100
