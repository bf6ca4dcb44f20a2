package bench

import (
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/bench/checker"
)

func TestAnAbridgedReceiptMustMatchTheFirst(t *testing.T) {
	record := &checker.Record{ID: "r", Tenant: "t"}
	left := &api.Receipt{Id: "r", Tenant: "t", Outcome: api.Committed, Attempts: 2, ConflictAborts: 1, Fork: 3, Version: 5}
	whole := left.CloneVT()
	whole.Message, whole.CpuUs, left.Abridged = "text", 7, true
	if complete(record, &api.RunResult{Receipt: whole}); abridgedHash("r", left) != record.AbridgedHash() {
		t.Error("a true answer does not match")
	}
	if abridgedHash("other", left) == record.AbridgedHash() {
		t.Error("another run's receipt matches")
	}
	stolen := left.CloneVT()
	if stolen.Tenant = "other"; abridgedHash("r", stolen) == record.AbridgedHash() {
		t.Error("another tenant's receipt matches")
	}
	for keep, want := range []bool{false, true, false, false} {
		if mayBeAbridged(left, &api.Status{Head: 7, KeepVersions: uint64(keep)}) != want {
			t.Errorf("version 5 of 7 is misjudged under retain %d", keep)
		}
	}
	if left.Version++; abridgedHash("r", left) == record.AbridgedHash() {
		t.Error("another version matches")
	}
}
