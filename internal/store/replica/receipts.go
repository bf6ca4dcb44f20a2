package replica

import (
	"bytes"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Every new run begins by asking for a receipt that is not there, and Pebble looks in each of its levels
// before it says so. A shard therefore keeps a Bloom filter of its run ids, which says it with one load.
//
// The filter is filled from the rows in the background, and again at a larger size once it is crowded. It
// counts only when it is whole. A shard with more receipts than its share of memory can describe goes without.

const (
	// With this many ids in each word, about one absent id in thirty passes.
	idsPerWord = 8
	// The smallest filter takes 64 KiB, and the next has room for filterGrowth times what is there.
	minFilterWords, filterGrowth = 8 << 10, 4
)

// An idFilter is safe for concurrent use.
type idFilter struct {
	words []atomic.Uint64
	count atomic.Int64
}

func (f *idFilter) place(hash uint64) (word *atomic.Uint64, mask uint64) {
	// The hash's remainder chose the shard, so it is stirred first.
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash>>8%64) | 1<<(hash>>14%64) | 1<<(hash>>20%64) | 1<<(hash>>26%64)
}

// add does nothing to a nil filter.
func (f *idFilter) add(hash uint64) {
	if f != nil {
		word, mask := f.place(hash)
		word.Or(mask)
		f.count.Add(1)
	}
}

// lacks is false for a nil filter.
func (f *idFilter) lacks(hash uint64) bool {
	if f == nil {
		return false
	}
	word, mask := f.place(hash)
	return word.Load()&mask != mask
}

// receipts is a shard's filters. Changing it needs Replica.writing.
type receipts struct {
	whole   atomic.Pointer[idFilter]
	filling *idFilter
	page    []byte // the key from which filling goes on
	tooMany bool

	// expiring is the key from which the next collection goes on. Only the one under way uses it, with no lock.
	expiring []byte
}

func (r *receipts) add(run string) {
	hash := xxhash.Sum64String(run)
	r.whole.Load().add(hash)
	r.filling.add(hash)
}

// forget is for when rows come or go by other means than the log.
func (r *receipts) forget() {
	r.whole.Store(nil)
	r.filling, r.page, r.tooMany = nil, nil, false
}

// due returns the filter to go on filling, or nil.
func (r *receipts) due(maxWords int64) *idFilter {
	words, whole := int64(minFilterWords), r.whole.Load()
	if whole != nil {
		if whole.count.Load() <= idsPerWord*int64(len(whole.words)) || int64(len(whole.words)) >= maxWords {
			return nil
		}
		words = filterGrowth * whole.count.Load() / idsPerWord
	}
	if r.filling == nil && !r.tooMany {
		r.filling = &idFilter{words: make([]atomic.Uint64, min(words, maxWords))}
	}
	return r.filling
}

// fillFilter adds some of a shard's receipts to a filter that is due, and reports whether one was.
func (r *Replica) fillFilter(s *shard) (more bool, err error) {
	if s.at.Load() == nil {
		return false, nil
	}
	r.writing.Lock()
	filter, page := s.receipts.due(r.filterWords), s.receipts.page
	r.writing.Unlock()
	if filter == nil {
		return false, nil
	} else if page == nil {
		// Whatever is applied from here on goes into the filter by itself.
		if err := r.settle(s); err != nil {
			return false, err
		}
	}
	var next []byte
	visited := 0
	err = r.scanPrefix(tableKey(s.number, tableReceipts), page, func(key, _ []byte) (bool, error) {
		if visited++; visited > stepRows {
			next = bytes.Clone(key)
		} else {
			filter.add(xxhash.Sum64(key[tablePrefix:]))
		}
		return next == nil, nil
	})
	r.writing.Lock()
	defer r.writing.Unlock()
	switch {
	case err != nil || s.receipts.filling != filter:
	case next == nil:
		s.receipts.whole.Store(filter)
		s.receipts.filling, s.receipts.page = nil, nil
	case filter.count.Load() > filterGrowth*idsPerWord*r.filterWords:
		s.receipts.forget()
		s.receipts.tooMany = true
	default:
		s.receipts.page = next
	}
	return err == nil, err
}

// NoReceipt answers a ReceiptRequest if memory alone shows that the run has none, or else returns nil. It never waits.
func (r *Replica) NoReceipt(request *pb.ReceiptRequest) *pb.ReceiptReply {
	s := r.shards[keys.ShardOfName(request.Run, len(r.shards))]
	// The position was reached while this filter was in place, so the filter has every receipt up to it.
	filter, at := s.receipts.whole.Load(), s.at.Load()
	if at == nil || at.index < request.Index || !filter.lacks(xxhash.Sum64String(request.Run)) || s.receipts.whole.Load() != filter {
		return nil
	}
	return &pb.ReceiptReply{Index: at.index}
}

// Receipt answers a ReceiptRequest.
func (r *Replica) Receipt(request *pb.ReceiptRequest) (*pb.ReceiptReply, error) {
	if reply := r.NoReceipt(request); reply != nil {
		return reply, nil
	}
	s, at, err := r.held(uint32(keys.ShardOfName(request.Run, len(r.shards))))
	if err != nil {
		return nil, err
	} else if at.index < request.Index {
		return nil, BehindError{s.number}
	}
	key, end := receiptKey(s.number, request.Run), &pb.End{}
	if err := r.reveal(key); err != nil {
		return nil, err
	}
	found, err := r.getMessage(key, end)
	if !s.at.Load().sameTenure(at) {
		return nil, ErrNotHeld
	} else if !found {
		end = nil
	}
	completeReceipt(request.Run, end)
	return &pb.ReceiptReply{End: end, Index: at.index}, err
}

// Ended answers an EndedRequest.
func (r *Replica) Ended(request *pb.EndedRequest) (*pb.EndedReply, error) {
	ended := &pb.EndedReply{Index: math.MaxUint64}
	for _, run := range request.Runs {
		reply, err := r.Receipt(&pb.ReceiptRequest{Run: run})
		if err != nil {
			return nil, err
		}
		if ended.Index = min(ended.Index, reply.Index); reply.End != nil {
			ended.Runs = append(ended.Runs, run)
		}
	}
	return ended, nil
}
