package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// State answers a StateRequest.
func (r *Replica) State(request *pb.StateRequest) (*pb.ShardState, error) {
	s, at, err := r.held(request.Shard)
	if err != nil {
		return nil, err
	}
	return at.state(s.number), nil
}

// An audit is one page of an AuditReply in the making.
type audit struct {
	*Replica
	shard   *shard
	request *pb.AuditRequest
	reply   *pb.AuditReply
	work    int // about the bytes read so far

	group           []byte // the name in hand
	newest, reached bool   // its next row is its newest; its row at base has been passed
}

// Audit answers an AuditRequest.
func (r *Replica) Audit(request *pb.AuditRequest) (*pb.AuditReply, error) {
	a := &audit{Replica: r, request: request, reply: &pb.AuditReply{}}
	// A page is a key, and one byte that is set if the key's name has rows on the page before.
	start := request.Page[:max(0, len(request.Page)-1)]
	if len(start) > tablePrefix+nameSuffix && request.Page[len(start)] == 1 {
		group, _, _ := splitNameKey(start)
		a.group = bytes.Clone(group)
	}
	return a.reply, r.reading(int(request.Shard), request.Base, request.Version, func(s *shard) error {
		a.shard = s
		if err := r.settle(s); err != nil {
			return err
		} else if request.Recent != nil {
			return a.visitRecent(start)
		}
		return r.scan(later(tableKey(s.number, 0), start), tableKey(s.number, tablePieces), a.visit)
	})
}

func (a *audit) visit(key, value []byte) (bool, error) {
	const rowWork, pageWork = 1024, 4 * storeapi.PageSize
	var group []byte
	if key[tablePrefix-1] == tableNames {
		group, _, _ = splitNameKey(key)
	}
	same := group != nil && bytes.Equal(group, a.group)
	if same && a.reached {
		return true, nil
	} else if a.work += rowWork + len(value); a.work > pageWork && len(a.reply.Rows) > 0 {
		if a.reply.NextPage = append(bytes.Clone(key), 0); same && !a.newest {
			a.reply.NextPage[len(key)] = 1
		}
		return false, nil
	} else if !same {
		a.group, a.newest, a.reached = append(a.group[:0], group...), true, false
	}
	switch key[tablePrefix-1] {
	case tableNames:
		return true, a.visitName(key, value)
	case tableHistory, tableReceipts:
		return true, a.visitEnd(key, value)
	case tableChunks:
		serial := binary.BigEndian.Uint64(key[tablePrefix:])
		if version, ok := a.shard.visibleFrom(0, serial); ok && version > a.request.Base && version <= a.request.Version {
			text := fmt.Sprintf("%d/%d", serial, binary.BigEndian.Uint32(key[tablePrefix+8:]))
			return true, a.add(&pb.AuditRow{Kind: pb.AuditRow_CHUNK, Name: text, Version: version, Sha256: storeapi.Sum(value)}, nil)
		}
	}
	return true, nil
}

// add reports damage to a body in its row. Any other error ends the audit.
func (a *audit) add(row *pb.AuditRow, err error) error {
	if errors.Is(err, ErrDamagedBody) || errors.Is(err, ErrBehind) {
		row.Damage, err = err.Error(), nil
	}
	a.reply.Rows = append(a.reply.Rows, row)
	return err
}

func (a *audit) visitEnd(key, value []byte) (err error) {
	end := &pb.End{}
	if err := end.UnmarshalVT(value); err != nil {
		return err
	}
	audited := storeapi.Audited(end, end.Receipt.GetOutcome() == api.Committed, a.request.Base, a.request.Version, a.request.Recent != nil)
	row := &pb.AuditRow{Kind: pb.AuditRow_RECEIPT, Name: string(key[tablePrefix:]), Version: end.Head}
	switch inHistory := key[tablePrefix-1] == tableHistory; {
	case audited && inHistory:
		return a.add(&pb.AuditRow{Kind: pb.AuditRow_HISTORY, Name: strconv.FormatUint(end.Serial, 10), Version: end.Head, Sha256: storeapi.Sum(value)}, nil)
	case audited:
		err = a.readBodies(end)
		if row.Sha256 = storeapi.SumOf(end); end.Second {
			row.Damage = "its run had a receipt before, so it has a second receipt"
		}
		return a.add(row, err)
	case inHistory || end.Head > a.request.Version:
		return nil
	}
	// The replay does not cover this receipt, so it gets a row only if a body that must be kept is damaged.
	damage := a.readBodies(end)
	if damage == nil {
		return nil
	}
	if end.Head < a.shard.at.Load().horizon {
		if pinned, err := a.isPinned(a.shard, end); !pinned {
			return err
		}
	}
	return a.add(row, damage)
}

// readBodies checks a run's output and kept changes, and drops their inline bytes.
func (a *audit) readBodies(end *pb.End) (err error) {
	for _, body := range []*pb.Body{end.Output, end.KeptChanges} {
		if body.GetSize() > 0 && err == nil {
			var sum []byte
			if sum, err = a.hashBody(body, body.Inline); err == nil && !bytes.Equal(sum, body.Sha256) {
				err = fmt.Errorf("%w: its output or kept changes have the wrong hash", ErrDamagedBody)
			}
		}
		dropInline(body)
	}
	return err
}

func (a *audit) visitName(key, value []byte) error {
	group, filed, serial := splitNameKey(key)
	version, visible := a.shard.visibleFrom(filed, serial)
	if !visible || version > a.request.Version {
		return nil
	}
	found, err := parseChange(value, version)
	if err != nil {
		return err
	}
	entry := found.Entry
	if entry.StandsForRemoved {
		return nil
	}
	a.reached = version <= a.request.Base
	whole := a.newest || a.reached
	if a.newest = false; a.reached && entry.Kind == pb.Entry_MISSING {
		return nil
	}
	space, text := parseGroup(group)
	row := &pb.AuditRow{Kind: storeapi.AuditKind(space, group[len(group)-1] == 1), Name: text, Version: version, Entry: entry}
	switch {
	case found.Edit != nil:
		if row.Sha256 = storeapi.SumOf(found.Edit); whole {
			row.WholeSha256, err = a.hashMerged(text, entry)
		}
	case len(entry.Body.GetDelta()) > 0:
		var content []byte
		content, err = a.readRewritten(a.shard, entry.Body)
		row.Sha256, a.work = storeapi.Sum(content), a.work+len(content)
	case entry.Kind == pb.Entry_FILE:
		row.Sha256, err = a.hashBody(entry.Body, entry.Content)
	case entry.Kind == pb.Entry_VALUE:
		row.Sha256 = storeapi.Sum(entry.Content)
	case entry.Kind == pb.Entry_MAILBOX && whole:
		row.WholeSha256, err = a.hashMessages(text, entry)
	}
	entry.Content, entry.HasContent = nil, false
	return a.add(row, err)
}

func (a *audit) hashBody(body *pb.Body, inline []byte) (sum []byte, err error) {
	hash := sha256.New()
	hash.Write(inline)
	piecesOf(a.shard.number, body, func(id pieceID) {
		if err == nil {
			var data []byte
			data, err = a.readPiece(id)
			hash.Write(data)
			a.work += len(data)
		}
	})
	return hash.Sum(nil), err
}

func (a *audit) hashMerged(path string, file *pb.Entry) ([]byte, error) {
	content, err := a.mergedContent(a.shard, path, file, false)
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	_, err = content.WriteTo(hash)
	a.work += int(file.Size)
	return hash.Sum(nil), err
}

func (a *audit) hashMessages(mailbox string, entry *pb.Entry) ([]byte, error) {
	hash, number := sha256.New(), a.shard.number
	err := a.scan(messageKey(number, mailbox, entry.Oldest), messageKey(number, mailbox, entry.Next), func(_, message []byte) (bool, error) {
		storeapi.HashMessage(hash, message)
		a.work += len(message)
		return true, nil
	})
	return hash.Sum(nil), err
}
