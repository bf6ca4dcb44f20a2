package storeclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/failover"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// A store has at most stageWindow requests of one call in hand, each of about stageBytes at most.
	stageWindow, stageBytes = 4, 2 << 20
	// stageRetry paces the stores that failed, and the look at whether the shards have moved.
	stageRetry = 50 * time.Millisecond
	// maxStagePause bounds the pause before a store that takes nothing, as when its disk is full, is asked again.
	maxStagePause = 32 * stageRetry
)

var errMoved = errors.New("the shards moved")

// An Upload is one body to stage.
type Upload struct {
	// Shard is keys.ShardOfPath for a file, and keys.ShardOfName of the run's id for its output and kept changes.
	Shard int
	// Body has its size, hash, serial and ordinal set.
	Body *pb.Body
	// Data holds the bytes, unless Source does. Neither may change until Stage returns.
	Data   []byte
	Source io.ReaderAt
}

// Stage sends bodies to every replica of their shards, and returns once a majority of each has synced them,
// with one proof for each shard. Staging the same uploads again is safe.
// It waits for room, unless these bodies are what took it: until they are given up, nothing else can commit.
func (c *Client) Stage(ctx context.Context, tenant string, uploads []Upload) ([]*pb.StageProof, error) {
	return c.StagePart(ctx, tenant, uploads, nil)
}

// StagePart is Stage for some of a commit's bodies. The room that its other parts took counts as this one's.
func (c *Client) StagePart(ctx context.Context, tenant string, uploads []Upload, of *Parts) ([]*pb.StageProof, error) {
	filled := filling{whole: of}
	for len(uploads) > 0 {
		r, err := c.placed(ctx)
		if err != nil {
			return nil, err
		}
		s := &staging{client: c, tenant: tenant, routes: r, filling: filled}
		if err := s.plan(uploads); err != nil {
			return nil, err
		}
		if proofs, err := s.run(ctx); !errors.Is(err, errMoved) {
			return proofs, err
		}
		filled = s.filling
	}
	return nil, nil
}

// A staging is one call to Stage. Each store is fed at its own pace, so a slow one holds back nobody; it
// gets from its peers whatever it still lacks when the majority is done.
type staging struct {
	client    *Client
	tenant    string
	routes    *routes
	shards    []int
	transfers []transfer
	inbox     *inbox[stageAnswer]
	last      parcel // most stores are sent the same as the one before
	filling   filling
}

// A cursor is the next piece to send of some uploads.
type cursor struct {
	upload int
	piece  uint32
	bytes  uint64 // before it
}

// A parcel has the pieces of some uploads from one cursor up to another.
type parcel struct {
	uploads  []*Upload
	from, to cursor
	pieces   []*pb.Piece
}

// A transfer is everything that goes to one store. It counts only if one incarnation synced all of it.
type transfer struct {
	store       *store
	uploads     []*Upload
	bytes       uint64
	next        cursor
	inFlight    int
	incarnation uint64
	failure     error // set until the transfer goes on
	// again has the starts of the parcels that failed. Sending only those lets a crowded store make progress.
	again      []cursor
	restarted  bool
	overfilled bool // the last answer was ErrOverfills
	backoff    failover.Backoff
	retryAt    time.Time // zero until a tick has seen the failure
}

type stageAnswer struct {
	transfer    int
	from        cursor
	through     uint64 // bytes, with the parcel's own
	incarnation uint64
	err         error
}

func (t *transfer) complete() bool {
	return t.failure == nil && t.inFlight == 0 && !t.hasMore()
}

func (t *transfer) hasMore() bool { return len(t.again) > 0 || t.next.upload < len(t.uploads) }

// tick lets a transfer that failed go on, once its pause is over.
func (t *transfer) tick(now time.Time, random uint64) {
	if t.failure == nil || t.inFlight > 0 || t.store.wire.Silent() {
		return
	}
	if t.restarted {
		*t = transfer{store: t.store, uploads: t.uploads, bytes: t.bytes}
		return
	}
	if t.retryAt.IsZero() {
		pause := t.backoff.NextFrom(random, &t.store.wire.Health, stageRetry, maxStagePause)
		t.retryAt = now.Add(pause - stageRetry)
	}
	if !now.Before(t.retryAt) {
		t.failure, t.retryAt = nil, time.Time{}
	}
}

// transferTo returns a pointer that lasts until the next call.
func (s *staging) transferTo(to *store) *transfer {
	for i := range s.transfers {
		if s.transfers[i].store == to {
			return &s.transfers[i]
		}
	}
	s.transfers = append(s.transfers, transfer{store: to})
	return &s.transfers[len(s.transfers)-1]
}

func (s *staging) plan(uploads []Upload) error {
	const usual = 3
	s.shards, s.transfers = make([]int, 0, usual), make([]transfer, 0, usual)
	for i := range uploads {
		upload := &uploads[i]
		if upload.Shard >= len(s.routes.groups) || upload.Source == nil && uint64(len(upload.Data)) != upload.Body.Size {
			return fmt.Errorf("body %d.%d has the wrong shard or size", upload.Body.Serial, upload.Body.Ordinal)
		}
		if !slices.Contains(s.shards, upload.Shard) {
			s.shards = append(s.shards, upload.Shard)
		}
		for _, to := range s.routes.groups[upload.Shard].stores {
			t := s.transferTo(to)
			t.uploads = append(slices.Grow(t.uploads, min(usual, len(uploads)-i)), upload)
			t.bytes += upload.Body.Size
		}
	}
	s.inbox = newInbox[stageAnswer](stageWindow * len(s.transfers))
	return nil
}

func (s *staging) run(ctx context.Context) ([]*pb.StageProof, error) {
	runtime := s.client.runtime
	tick := runtime.NewTimer(stageRetry)
	defer tick.Stop()
	var outage outageWatch
	defer outage.end()
	var last error
	for {
		for len(s.inbox.answers) > 0 {
			a := <-s.inbox.answers
			t := &s.transfers[a.transfer]
			if t.inFlight--; a.err == nil && t.incarnation != 0 && t.incarnation != a.incarnation {
				a.err, t.restarted = errors.New("it restarted"), true
			}
			if t.overfilled = errors.Is(a.err, rpc.RemoteError(storeapi.ErrOverfills.Error())); t.overfilled {
				s.filling.noteFull(t.store.name, runtime.Now())
			} else if errors.Is(a.err, rpc.RemoteError(storeapi.ErrAnotherOverfills.Error())) {
				delete(s.filling.fullAt, t.store.name)
			}
			if t.incarnation = cmp.Or(a.incarnation, t.incarnation); a.err != nil {
				t.again = append(t.again, a.from)
				if final := storeapi.Final(a.err); final != nil {
					return nil, final
				}
				t.failure, last = a.err, fmt.Errorf("%s: %w", t.store.name, a.err)
			} else {
				t.backoff = failover.Backoff{}
				t.store.wire.Health.Served()
				s.filling.noteTaken(t.store.name, a.through)
			}
		}
		awaited := s.lacking()
		if awaited == 0 {
			return s.proofs(), nil
		}
		for i := range s.transfers {
			if err := s.send(i); err != nil {
				return nil, err
			} else if t := &s.transfers[i]; t.hasMore() && t.failure == nil {
				awaited = 1
			}
		}
		if !slices.ContainsFunc(s.transfers, func(t transfer) bool { return t.inFlight > 0 }) {
			s.last = parcel{} // nothing counts it while the staging waits
		}
		if s.inbox.await(awaited) {
			continue
		}
		switch runtime.Wait(ctx, &tick, s.inbox.wake, nil) {
		case tasks.TimedOut:
			tick.Reset(stageRetry)
			if s.moved() {
				return nil, errMoved
			} else if slices.ContainsFunc(s.shards, s.overfills) {
				return nil, fmt.Errorf("%w: storing the files: %w", limits.ErrExceeded, storeapi.ErrOverfills)
			}
			for i := range s.transfers {
				s.transfers[i].tick(runtime.Now(), runtime.Uint64())
			}
			outage.look(ctx, s.client, true, s.shards...)
		case tasks.Cancelled:
			return nil, gaveUp(ctx, last)
		}
	}
}

// overfills reports whether the uploads have long filled so many of a shard's replicas that the rest are no majority.
func (s *staging) overfills(shard int) bool {
	g, rest := s.routes.groups[shard], 0
	for _, replica := range g.stores[:g.replicas] {
		if at, full := s.filling.fullAt[replica.name]; !full || !s.transferTo(replica).overfilled || s.client.runtime.Since(at) < storeapi.OverfillPatience {
			rest++
		}
	}
	return rest < min(g.quorum, g.replicas)
}

func (s *staging) moved() bool {
	now := s.client.currentRoutes()
	return slices.ContainsFunc(s.shards, func(shard int) bool {
		a, b := s.routes.groups[shard], now.groups[shard]
		return a.replicas != b.replicas || !slices.Equal(a.stores, b.stores)
	})
}

// send fills a transfer's window.
func (s *staging) send(number int) (err error) {
	t, in := &s.transfers[number], s.inbox
	for t.failure == nil && t.inFlight < stageWindow && t.hasMore() {
		done, ok := s.takeTurn(t)
		if !ok {
			return nil // until an answer or the next tick
		}
		from := t.next
		if len(t.again) > 0 {
			from, t.again = t.again[0], t.again[1:]
		}
		if s.last.from != from || !slices.Equal(s.last.uploads, t.uploads) {
			if s.last, err = s.parcelOf(t.uploads, from); err != nil {
				done()
				return err
			}
		}
		if t.inFlight++; from == t.next {
			t.next = s.last.to
		}
		request := &pb.StageRequest{Tenant: s.tenant, Pieces: s.last.pieces, EarlierBytes: s.filling.earlier(t.store.name, from.bytes)}
		through := s.last.to.bytes
		send(storeapi.Stage, t.store.wire, request, func(reply *pb.StageReply, err error) {
			done()
			in.put(stageAnswer{number, from, through, reply.GetIncarnation(), err}, err != nil)
		})
	}
	return nil
}

func (s *staging) parcelOf(uploads []*Upload, from cursor) (parcel, error) {
	next, pieces := from, make([]*pb.Piece, 0, min(len(uploads)-from.upload, 1024))
	for size := 0; size < stageBytes && next.upload < len(uploads); {
		upload := uploads[next.upload]
		piece, err := upload.piece(next.piece)
		if err != nil {
			return parcel{}, err
		}
		pieces, size = append(pieces, piece), size+64+len(piece.Data)
		next.bytes += uint64(len(piece.Data))
		if next.piece++; next.piece == storeapi.Pieces(upload.Body.Size) {
			next = cursor{upload: next.upload + 1, bytes: next.bytes}
		}
	}
	return parcel{uploads, from, next, pieces}, nil
}

func (u *Upload) piece(number uint32) (*pb.Piece, error) {
	piece := &pb.Piece{Shard: uint32(u.Shard), Serial: u.Body.Serial, Ordinal: u.Body.Ordinal, Number: number}
	start := uint64(number) * storeapi.PieceSize
	end := min(u.Body.Size, start+storeapi.PieceSize)
	if u.Source == nil {
		piece.Data = u.Data[start:end]
		return piece, nil
	}
	piece.Data = make([]byte, end-start)
	if n, err := u.Source.ReadAt(piece.Data, int64(start)); n < len(piece.Data) {
		return nil, fmt.Errorf("read a body to stage: %w", err)
	}
	return piece, nil
}

// lacking returns how many more transfers must complete, at the least.
func (s *staging) lacking() (most int) {
	for _, shard := range s.shards {
		g, count := s.routes.groups[shard], 0
		for _, replica := range g.stores[:g.replicas] {
			if s.transferTo(replica).complete() {
				count++
			}
		}
		most = max(most, g.quorum-count)
	}
	return most
}

func (s *staging) proofs() []*pb.StageProof {
	proofs := make([]*pb.StageProof, len(s.shards))
	for i, shard := range s.shards {
		stores := s.routes.groups[shard].stores
		proofs[i] = &pb.StageProof{Shard: uint32(shard), Incarnations: make([]uint64, 0, len(stores))}
		for _, to := range stores {
			if t := s.transferTo(to); t.complete() {
				proofs[i].Incarnations = append(proofs[i].Incarnations, t.incarnation)
			}
		}
	}
	return proofs
}

// JoinProofs returns the proofs that hold for the bodies of two calls to Stage together. Two calls
// often reach different majorities, and then these fall short: stage what commits together in one call.
func JoinProofs(a, b []*pb.StageProof) []*pb.StageProof {
	joined := slices.Clone(a)
	for _, proof := range b {
		i := slices.IndexFunc(joined, func(p *pb.StageProof) bool { return p.Shard == proof.Shard })
		if i < 0 {
			joined = append(joined, proof)
			continue
		}
		both := slices.DeleteFunc(slices.Clone(proof.Incarnations), func(n uint64) bool { return !slices.Contains(joined[i].Incarnations, n) })
		joined[i] = &pb.StageProof{Shard: proof.Shard, Incarnations: both}
	}
	return joined
}
