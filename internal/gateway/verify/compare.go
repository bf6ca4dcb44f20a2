package verify

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Comparing in bounded memory
//
// A replica must hold a row for every change and receipt in the history, which is too many to remember. So the
// versions are cut into a fixed number of spans, and the model only adds up the digests of each shard's rows in
// each span. If a replica's sum differs, the history is replayed again, remembering the rows of the earliest
// such span, and that names the row.
const spans = 4096

// spanOf puts everything up to the base in span 0, and spreads the rest evenly.
func (v *verifier) spanOf(version uint64) int {
	if version <= v.base {
		return 0
	}
	return 1 + int((min(version, v.head+1)-v.base-1)/((v.head-v.base)/(spans-1)+1))
}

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

// A rowID names one row of a shard.
type rowID struct {
	subject
	version uint64
}

func (id rowID) digest(entry *pb.Entry, sha256 []byte) uint64 {
	encoded, _ := entry.MarshalVT() // It cannot fail: the generated code checks nothing.
	encoded = append(append(encoded, sha256...), id.name...)
	for _, number := range []uint64{uint64(len(id.name)), uint64(id.kind), id.version} {
		encoded = binary.LittleEndian.AppendUint64(encoded, number)
	}
	return xxhash.Sum64(encoded)
}

// compare returns the earliest difference between one replica and the model.
func (v *verifier) compare(ctx context.Context, m *model, h holder) (found *difference, err error) {
	expected := &m.shards[h.shard]
	var sums [spans + 1]uint64
	seen := map[rowID]bool{}
	note := func(id rowID, format string, args ...any) {
		found = first(found, differs(id.version, "%s on %s (shard %d) %s", id.subject, h.name, h.shard, fmt.Sprintf(format, args...)))
	}
	take := func(row *pb.AuditRow) {
		id, span := rowID{subject{row.Kind, row.Name}, row.Version}, v.spanOf(row.Version)
		digest := id.digest(row.Entry, row.Sha256)
		sums[span] += digest
		want, remembered := expected.rows[id]
		if remembered {
			seen[id] = true
		}
		switch now := expected.states[id.subject]; {
		case row.Damage != "":
			note(id, "cannot be read: %s", row.Damage)
		case span == v.suspect && !remembered:
			note(id, "is not in the history")
		case remembered && digest != want, now != nil && now.version == row.Version && !bytes.Equal(row.WholeSha256, now.wholeHash()):
			note(id, "differs from the history")
		}
	}
	for _, request := range m.requests(h.shard) {
		if err := audit(ctx, h, request, take); err != nil {
			return found, err
		}
	}
	for id := range expected.rows {
		if !seen[id] {
			note(id, "is missing")
		}
	}
	for span := range sums {
		if sums[span] != expected.sums[span] && span != v.suspect {
			return first(found, v.vaguely(span, h)), nil
		}
	}
	return found, nil
}

// vaguely returns a difference of which only the span is known.
func (v *verifier) vaguely(span int, h holder) *difference {
	version := v.base
	if span > 0 {
		version = v.base + 1 + uint64(span-1)*((v.head-v.base)/(spans-1)+1)
	}
	d := differs(version, "a row of this version or one soon after on %s (shard %d) differs from the history", h.name, h.shard)
	d.vague = true
	return d
}
