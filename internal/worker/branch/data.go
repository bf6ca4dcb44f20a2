package branch

import (
	"bytes"
	"cmp"
	"errors"
	"math/big"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// What receipts and repairs put before the name of anything but a path.
const (
	contextKind = "context:"
	counterKind = "counter:"
	mailboxKind = "mailbox:"
)

var errEmptyKey = withErrno(errors.New("the name is empty"), syscall.EINVAL)

// data holds a branch's changes to the context store, counters and mailboxes.
type data struct {
	// In the order made. One whose key has been cleared is cancelled.
	mutations []*pb.Mutation
	cancelled int
	// The live mutations of each context key, counter and mailbox, by its name with its kind.
	byName map[string][]*pb.Mutation
	space  *space
	// The Newest keys of the mailboxes waited on. Reserving one would park the senders that the next attempt waits for.
	awaited map[keys.Key]bool
	// own is the set of Effects.OwnMailboxes.
	own      map[string]bool
	oversize bool
}

func (d *data) add(kind string, m *pb.Mutation) error {
	if d.cancelled > len(d.mutations)/2 {
		d.mutations, d.cancelled = slices.DeleteFunc(d.mutations, func(m *pb.Mutation) bool { return m.Key == "" }), 0
	}
	size, count := int64(len(m.Key)+len(m.Value)), int64(len(d.mutations)-d.cancelled+1)
	err := limits.Check("a value's size", int64(len(m.Value)), limits.ValueSize)
	if !d.oversize {
		err = cmp.Or(err,
			limits.Check("the size of one attempt's messages and context values", d.space.values+size, limits.LoggedBytes),
			limits.Check("the number of one attempt's changes", count, limits.CommitPaths))
	} else if err == nil {
		err = limits.Check("the number of one attempt's changes", count, maxEntries)
	}
	if err != nil {
		return withErrno(err, syscall.EFBIG)
	}
	if err := d.space.need(size); err != nil {
		return err
	}
	if d.byName == nil {
		d.byName = map[string][]*pb.Mutation{}
	}
	d.mutations, d.space.values = append(d.mutations, m), d.space.values+size
	at := len(d.byName[kind+m.Key])
	if m.Op == pb.Mutation_RECEIVE { // see pending
		at = 0
	}
	d.byName[kind+m.Key] = slices.Insert(d.byName[kind+m.Key], at, m)
	return nil
}

// cancel drops a name's mutations for which drop is true.
func (d *data) cancel(name string, drop func(*pb.Mutation) bool) {
	if len(d.byName[name]) == 0 {
		return
	}
	d.byName[name] = slices.DeleteFunc(d.byName[name], func(m *pb.Mutation) bool {
		if !drop(m) {
			return false
		}
		d.void(m)
		return true
	})
}

func (d *data) void(m *pb.Mutation) {
	d.space.values -= int64(len(m.Key) + len(m.Value))
	m.Key, m.Value = "", nil
	d.cancelled++
}

// read records the read of a key that belongs to no path. The caller then asks b.snapshot, which may have moved.
func (b *Branch) read(key keys.Key, name string) error {
	if _, recorded := b.otherNames[key]; !recorded {
		if err := b.admit(1, name, func() []keys.Key { return []keys.Key{key} }); err != nil {
			return err
		}
		b.record(key, name)
	}
	b.payKey(key, name)
	b.see(name)
	return nil
}

func (b *Branch) record(key keys.Key, name string) {
	if _, recorded := b.otherNames[key]; recorded {
		return
	}
	b.notePause()
	if b.otherNames == nil {
		b.otherNames = map[keys.Key]string{}
	}
	b.otherReads, b.otherNames[key] = append(b.otherReads, key), name
	b.count(key)
}

// stored passes on the result of a store read, and fails the branch on an error.
func (b *Branch) stored(err error) error {
	if err != nil {
		return b.fail(err)
	}
	return nil
}

func checkKey(key string) error {
	if key == "" {
		return errEmptyKey
	}
	return withErrno(limits.Check("a name's length", int64(len(key)), limits.KeyLength), syscall.ENAMETOOLONG)
}

// CounterAdd implements agent.Calls.
func (b *Branch) CounterAdd(key string, amount int64) error {
	return b.do(nil, "add to counter", key, func() error {
		if err := checkKey(key); err != nil || amount == 0 {
			return err
		}
		return b.data.addToCounter(key, amount)
	})
}

func (d *data) addToCounter(key string, amount int64) error {
	if earlier := d.byName[counterKind+key]; len(earlier) > 0 {
		last := earlier[len(earlier)-1]
		if sum := last.Amount + amount; (sum > last.Amount) == (amount > 0) {
			last.Amount = sum
			return nil
		}
	}
	return d.add(counterKind, &pb.Mutation{Op: pb.Mutation_ADD_COUNTER, Key: key, Amount: amount})
}

// CounterGet implements agent.Calls.
func (b *Branch) CounterGet(key string) (string, error) {
	return query(b, nil, "get counter", key, func() (string, error) {
		if err := checkKey(key); err != nil {
			return "", err
		}
		if err := b.read(keys.Counter(key), counterKind+key); err != nil {
			return "", err
		}
		committed, err := load(b, func(s Snapshot) (*big.Int, error) { return s.Counter(b.ctx, key) })
		if err != nil {
			return "", err
		}
		value := new(big.Int).Set(committed)
		for _, m := range b.data.byName[counterKind+key] {
			value.Add(value, big.NewInt(m.Amount))
		}
		return value.String(), nil
	})
}

func (b *Branch) checkContextKey(key string) error {
	if !b.rules.CanUseContext(key) {
		return b.forbid("use the context key", key)
	}
	return checkKey(key)
}

// ContextGet implements agent.Calls.
func (b *Branch) ContextGet(key string) (value []byte, found bool, err error) {
	got, err := query(b, nil, "get context key", key, func() (contextValue, error) {
		got, err := b.getContext(key)
		return contextValue{b.rules.ShownContext(key, got.data), got.found}, err
	})
	return got.data, got.found, err
}

type contextValue struct {
	data  []byte
	found bool
}

func (b *Branch) getContext(key string) (value contextValue, err error) {
	if err := b.checkContextKey(key); err != nil {
		return value, err
	}
	name := contextKind + key
	b.see(name)
	if own := b.data.byName[name]; len(own) > 0 {
		return contextValue{own[0].Value, own[0].Op == pb.Mutation_PUT_CONTEXT}, nil
	}
	var current []*pb.Entry
	if _, recorded := b.otherNames[keys.Context(key)]; !recorded {
		if current, err = b.admitCurrent(pb.Space_CONTEXT, []string{key}, name); err != nil {
			return value, err
		}
	}
	if current != nil {
		b.record(keys.Context(key), name)
		b.payKey(keys.Context(key), name)
		return contextValue{current[0].Content, current[0].Kind == pb.Entry_VALUE}, nil
	}
	if err := b.read(keys.Context(key), name); err != nil {
		return value, err
	}
	return load(b, func(s Snapshot) (contextValue, error) {
		data, found, err := s.ContextGet(b.ctx, key)
		return contextValue{data, found}, err
	})
}

func (b *Branch) changeContext(verb string, m *pb.Mutation) error {
	return b.do(nil, verb, m.Key, func() error {
		if err := b.checkContextKey(m.Key); err != nil {
			return err
		}
		if !b.rules.CanWriteContext(m.Key) {
			return b.forbid("change the context key", m.Key)
		}
		if err := b.data.add(contextKind, m); err != nil {
			return err
		}
		b.data.cancel(contextKind+m.Key, func(other *pb.Mutation) bool { return other != m })
		b.payKey(keys.Context(m.Key), contextKind+m.Key)
		return nil
	})
}

// ContextPut implements agent.Calls.
func (b *Branch) ContextPut(key string, value []byte) error {
	return b.changeContext("put context key", &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: bytes.Clone(value)})
}

// ContextDelete implements agent.Calls.
func (b *Branch) ContextDelete(key string) error {
	return b.changeContext("delete context key", &pb.Mutation{Op: pb.Mutation_DELETE_CONTEXT, Key: key})
}

// ContextList implements agent.Calls. It leaves out other tenants' private keys.
func (b *Branch) ContextList(prefix string) ([]agent.Pair, error) {
	return call(b, nil, "list context keys", prefix, func() (pairs []agent.Pair, err error) {
		if prefix != "" {
			if err := b.checkContextKey(prefix); err != nil {
				return nil, err
			}
		}
		if err := b.readListing(prefix); err != nil {
			return nil, err
		}
		committed, err := b.contextValues(prefix)
		if err != nil {
			return nil, err
		}
		for _, stored := range committed {
			if len(b.data.byName[contextKind+stored.Name]) == 0 {
				pairs = append(pairs, agent.Pair{Key: stored.Name, Value: b.rules.ShownContext(stored.Name, stored.Content)})
			}
		}
		for _, m := range b.data.mutations {
			listed := m.Op == pb.Mutation_PUT_CONTEXT && m.Key != "" && strings.HasPrefix(m.Key, prefix)
			if listed && b.rules.CanUseContext(m.Key) { // a check's branch has the operator's changes too
				pairs = append(pairs, agent.Pair{Key: m.Key, Value: b.rules.ShownContext(m.Key, m.Value)})
			}
		}
		slices.SortFunc(pairs, func(a, b agent.Pair) int { return strings.Compare(a.Key, b.Key) })
		return pairs, nil
	})
}

// contextValues returns the committed keys that the tenant may use. It asks for their sizes before their values.
func (b *Branch) contextValues(prefix string) ([]*pb.Entry, error) {
	entries, err := b.snapshot.ContextList(b.ctx, prefix, false)
	if err != nil || len(entries) == 0 {
		return nil, b.stored(err)
	}
	hidden := func(stored *pb.Entry) bool { return !b.rules.CanUseContext(stored.Name) }
	var shownBytes, allBytes int64
	for _, stored := range entries {
		size := int64(len(stored.Name)) + int64(stored.Size)
		if allBytes += size; !hidden(stored) {
			shownBytes += size
		}
	}
	if err := b.checkReply("the size of the context values listed at once", shownBytes); err != nil {
		return nil, err
	}
	if b.checkReply("", allBytes) == nil {
		entries, err = b.snapshot.ContextList(b.ctx, prefix, true)
		return slices.DeleteFunc(entries, hidden), b.stored(err)
	}
	// Other tenants' private values are too large to fetch along with these.
	entries = slices.DeleteFunc(entries, hidden)
	for i := 0; i < len(entries) && err == nil; i++ {
		entries[i] = &pb.Entry{Name: entries[i].Name}
		entries[i].Content, _, err = b.snapshot.ContextGet(b.ctx, entries[i].Name)
	}
	return entries, b.stored(err)
}
