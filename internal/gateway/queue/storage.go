package queue

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/s2"

	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Storage is the context store. Its reads and writes are charged to the tenant that they name.
type Storage interface {
	// Head returns a version and a log index at or after everything acknowledged before the call.
	Head(ctx context.Context) (version, index uint64, err error)
	// Get returns an entry for each key.
	Get(ctx context.Context, tenant string, version uint64, keys ...string) ([]*pb.Entry, error)
	List(ctx context.Context, tenant string, version uint64, prefix string, values bool) ([]*pb.Entry, error)
	// Commit lands what prepare returns for a fork, or fails. After an error other than Refused it may land all the
	// same.
	// If charged is set, its bytes count toward the tenant's quota.
	Commit(tenant string, charged bool, prepare func(fork uint64) (*pb.Commit, error)) error
}

// The keys are a stored format.
const (
	rootKey     = keys.QueuePrefix + "token"
	tokenPrefix = keys.QueuePrefix + "token/"
	openPrefix  = keys.QueuePrefix + "open/"
	donePrefix  = keys.QueuePrefix + "done/"
	batchPrefix = keys.QueuePrefix + "batch/"

	indexPart, specsPart, outcomesPart = "index", "specs", "outcomes"
)

// A Place names a campaign.
type Place struct{ Tenant, Campaign string }

// singlesPrefix begins the names of the campaigns that hold runs which were queued one by one. No user can choose one.
const singlesPrefix = "#"

func isSingles(campaign string) bool { return strings.HasPrefix(campaign, singlesPrefix) }

func (p Place) openKey() string { return openPrefix + p.Tenant + "/" + p.Campaign }
func (p Place) doneKey() string { return donePrefix + p.Tenant + "/" + p.Campaign }
func (p Place) batches() string { return batchPrefix + p.Tenant + "/" + p.Campaign + "/" }

func (p Place) batchKey(batch int, part string) string {
	return fmt.Sprintf("%s%d/%s", p.batches(), batch, part)
}

func placeOf(header *pb.CampaignHeader) Place {
	return Place{header.Status.GetTenant(), header.Status.GetName()}
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func put(key string, value message) *pb.Mutation {
	encoded, _ := value.MarshalVT() // none of these messages has a field that can fail
	return &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: s2.Encode(nil, encoded)}
}

func putToken(key, token string) *pb.Mutation {
	return &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: []byte(token)}
}

// changeRoot goes with any write that changes the ids in open campaigns. Until then no Directory lists those again.
func (s *Service) changeRoot() *pb.Mutation { return putToken(rootKey, s.runtime.Text()) }

func remove(key string) *pb.Mutation { return &pb.Mutation{Op: pb.Mutation_DELETE_CONTEXT, Key: key} }

// errMissing means that a campaign was removed meanwhile.
var errMissing = errors.New("part of the queue is not stored")

func decode(entry *pb.Entry, into message) error {
	if entry.Kind != pb.Entry_VALUE {
		return errMissing
	}
	encoded, err := s2.Decode(nil, entry.Content)
	if err != nil {
		return err
	}
	return into.UnmarshalVT(encoded)
}

// getNewest reads at the head, which `retain` never collects.
func getNewest(ctx context.Context, storage Storage, tenant string, keys ...string) ([]*pb.Entry, error) {
	head, _, err := storage.Head(ctx)
	if err != nil {
		return nil, err
	}
	return storage.Get(ctx, tenant, head, keys...)
}

func listHeaders(
	ctx context.Context,
	storage Storage,
	tenant string,
	version uint64,
	prefix string,
) ([]*pb.CampaignHeader, error) {
	entries, err := storage.List(ctx, tenant, version, prefix, true)
	if err != nil {
		return nil, err
	}
	headers := make([]*pb.CampaignHeader, len(entries))
	for i, entry := range entries {
		headers[i] = &pb.CampaignHeader{}
		if err := decode(entry, headers[i]); err != nil {
			return nil, err
		}
	}
	return headers, nil
}

// readBatches visits the entries of some parts of each batch in a range, in order.
func readBatches(
	ctx context.Context,
	storage Storage,
	place Place,
	first, end int,
	parts []string,
	visit func([]*pb.Entry) error,
) error {
	const perRead = 16
	for ; first < end; first += perRead {
		var names []string
		for batch := first; batch < min(first+perRead, end); batch++ {
			for _, part := range parts {
				names = append(names, place.batchKey(batch, part))
			}
		}
		entries, err := getNewest(ctx, storage, place.Tenant, names...)
		for ; err == nil && len(entries) > 0; entries = entries[len(parts):] {
			err = visit(entries[:len(parts)])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var (
	errSuperseded = errors.New("another scheduler has written to the queue")
	errLanded     = errors.New("an earlier try of the write has landed")
)

// A writer makes one tenant's writes in turn. Each lands only if the one before it was this writer's.
type writer struct {
	runtime tasks.Runtime
	storage Storage
	tenant  string
	// id begins each token that it writes, and inherited is the one that it found. Neither changes once it is in use.
	id, inherited string

	turn  lock
	token string
	holds holds
}

func newWriter(runtime tasks.Runtime, storage Storage, tenant string) *writer {
	return &writer{runtime: runtime, storage: storage, tenant: tenant, id: runtime.Text(), turn: newLock(runtime, 1), holds: holds{}}
}

// takeOver makes it the successor of whichever writer was the last, as of a version.
func (w *writer) takeOver(ctx context.Context, version uint64) (err error) {
	w.inherited, err = w.readToken(ctx, version)
	w.token = w.inherited
	return err
}

func (w *writer) readToken(ctx context.Context, version uint64) (string, error) {
	entries, err := w.storage.Get(ctx, w.tenant, version, tokenPrefix+w.tenant)
	if err != nil {
		return "", err
	}
	return string(entries[0].Content), nil
}

// knows reports whether a token is its own, or the one that it found. It does not wait for a write.
func (w *writer) knows(token string) bool {
	return token == w.inherited || strings.HasPrefix(token, w.id)
}

// write lands mutations once. After a Refused they have not landed, and after any other error the writer is spent.
func (w *writer) write(ctx context.Context, charged bool, mutations []*pb.Mutation) error {
	if err := w.turn.acquire(ctx); err != nil {
		return err
	}
	defer w.turn.release()
	next, tokenKey := w.id+w.runtime.Text(), tokenPrefix+w.tenant
	mutations = append(mutations, putToken(tokenKey, next))
	holds, err := w.holds.after(mutations)
	if err != nil {
		return err
	}
	prepare := func(fork uint64) (*pb.Commit, error) {
		token, err := w.readToken(ctx, fork)
		switch {
		case err != nil:
			return nil, err
		case token == next:
			return nil, errLanded
		case token != w.token:
			return nil, errSuperseded
		}
		return &pb.Commit{Reads: []keys.Key{keys.Context(tokenKey)}, Mutations: mutations, QueueHolds: holds.of(w.tenant)}, nil
	}
	for first := true; ; first = false {
		err := w.storage.Commit(w.tenant, charged, prepare)
		_, refused := errors.AsType[Refused](err)
		switch {
		case err == nil || errors.Is(err, errLanded):
			w.token, w.holds = next, holds
			return nil
		case refused && first, errors.Is(err, errSuperseded), connect.CodeOf(err) == connect.CodeInvalidArgument:
			return err
		case !w.runtime.Sleep(ctx, retryDelay):
			return ctx.Err()
		}
	}
}

// A lock is a semaphore whose wait can be given up.
type lock struct {
	runtime tasks.Runtime
	held    chan struct{}
}

func newLock(runtime tasks.Runtime, holders int) lock {
	return lock{runtime, make(chan struct{}, holders)}
}

func (l lock) acquire(ctx context.Context) error { return l.runtime.Acquire(ctx, l.held) }
func (l lock) release()                          { <-l.held }
