// Package pb holds the messages that nodes exchange and store, generated from proto/branchyard/cluster.
package pb

//go:generate sh -c "cd ../../.. && go tool -modfile=tools/buf/go.mod buf generate"
