package verify

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/pb"
)

// A subject is one thing that a shard holds rows about.
type subject struct {
	kind pb.AuditRow_Kind
	name string
}

func (s subject) String() string {
	switch s.kind {
	case pb.AuditRow_HISTORY:
		return "the history record with serial " + s.name
	case pb.AuditRow_RECEIPT:
		return fmt.Sprintf("the receipt of run %q", s.name)
	}
	return fmt.Sprintf("%s %q", strings.ToLower(s.kind.String()), s.name)
}

// A fact is one row that a replica must hold.
type fact struct{ version, digest uint64 }

func factOf(version uint64, entry *pb.Entry, sha256 []byte) fact {
	encoded, _ := entry.MarshalVT() // It cannot fail: the generated code checks nothing.
	return fact{version, xxhash.Sum64(append(encoded, sha256...))}
}

// An expectation is all that a replica must hold about one subject.
type expectation struct {
	number int    // counts the shard's subjects
	facts  []fact // oldest first
	state  *state // for a name
}

// compare returns the earliest difference between one replica and the model.
func (v *verifier) compare(ctx context.Context, m *model, h holder) (found *difference, err error) {
	expected := m.shards[h.shard]
	matched := make([]int, len(expected)) // how many of each subject's newest facts have been seen
	note := func(version uint64, s subject, format string, args ...any) {
		found = first(found, differs(version, "%s on %s (shard %d) %s", s, h.name, h.shard, fmt.Sprintf(format, args...)))
	}
	err = v.audit(ctx, h, v.head, func(row *pb.AuditRow) {
		s := subject{row.Kind, row.Name}
		e := expected[s]
		if e == nil {
			note(row.Version, s, "is not in the history")
			return
		}
		rest := e.facts[:len(e.facts)-matched[e.number]]
		for ; len(rest) > 0 && rest[len(rest)-1].version > row.Version; rest = rest[:len(rest)-1] {
			note(rest[len(rest)-1].version, s, "is missing")
		}
		switch {
		case len(rest) == 0 || rest[len(rest)-1].version != row.Version:
			note(row.Version, s, "has a change that is not in the history")
			matched[e.number] = len(e.facts) - len(rest)
			return
		case row.Damage != "":
			note(row.Version, s, "cannot be read: %s", row.Damage)
		case rest[len(rest)-1] != factOf(row.Version, row.Entry, row.Sha256),
			len(rest) == len(e.facts) && !bytes.Equal(row.WholeSha256, e.state.wholeHash()):
			note(row.Version, s, "differs from the history")
		}
		matched[e.number] = len(e.facts) - len(rest) + 1
	})
	if err != nil {
		return found, err
	}
	for s, e := range expected {
		if matched[e.number] < len(e.facts) {
			note(e.facts[0].version, s, "is missing")
		}
	}
	return found, nil
}
