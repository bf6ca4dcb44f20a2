package api

// The values of Conflict.Use.
const (
	UseRead     = "read"
	UseAppended = "appended"
	UseChanged  = "changed"
)
