package store

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// fetchPieces is how many pieces one request names, and fetchWrite about how many bytes share a sync.
	fetchPieces, fetchWrite = 2048, 4 << 20
	// peerTimeout bounds any call.
	peerTimeout = 30 * time.Second
	// parallelShards is how many shards are copied, or fetched for, at once.
	parallelShards = 6
)

// peers returns the other holders of a shard in random order, with those that are silent or have just failed last.
func (s *server) peers(shard uint32) []*rpc.Client {
	config := s.config()
	if int(shard) >= len(config.Shards) {
		return nil
	}
	holders := storeapi.Holders(config.Shards[shard])
	var live, silent []*rpc.Client
	for _, i := range rand.Perm(len(config.Nodes)) {
		if known := config.Nodes[i]; known.Name != s.node.Name && slices.Contains(holders, known.Name) {
			if client := s.node.Peers.To(known.Address); client.Available(time.Now()) {
				live = append(live, client)
			} else {
				silent = append(silent, client)
			}
		}
	}
	return append(live, silent...)
}

// callPeer gives up early on a silent peer, unless it is the last one to try.
func callPeer[Request, Reply any](ctx context.Context, method rpc.Method[Request, Reply], peer *rpc.Client, last bool, request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if !last {
		go func() {
			for sleep.For(ctx, rpc.SilenceLimit/6) && !peer.Silent() {
				continue
			}
			cancel()
		}()
	}
	reply, err := method.Call(ctx, peer, request)
	if err != nil {
		peer.Health.Failed(time.Now())
	}
	return reply, err
}

// fetch gets pieces from peers and gives them to keep. It returns those that no peer gave.
func (s *server) fetch(ctx context.Context, wanted []*pb.Piece, keep func([]*pb.Piece) error) (lacking []*pb.Piece, err error) {
	byShard := make([][]*pb.Piece, s.node.Settings.Shards)
	for _, piece := range wanted {
		byShard[piece.Shard] = append(byShard[piece.Shard], piece)
	}
	var (
		all   errgroup.Group
		mutex sync.Mutex
		got   []*pb.Piece
		size  int
	)
	// collect gathers what the shards fetch at once into writes of at least enough bytes.
	collect := func(reply *pb.Pieces, enough int) error {
		var ready []*pb.Piece
		mutex.Lock()
		if got, size = append(got, reply.GetPieces()...), size+reply.SizeVT(); size >= enough {
			ready, got, size = got, nil, 0
		}
		mutex.Unlock()
		if len(ready) == 0 {
			return nil
		}
		s.metrics.fetchedPieces.Add(float64(len(ready)))
		return keep(ready)
	}
	all.SetLimit(parallelShards)
	for shard, pieces := range byShard {
		if len(pieces) > 0 {
			all.Go(func() (err error) {
				byShard[shard], err = s.fetchShard(ctx, pieces, func(reply *pb.Pieces) error { return collect(reply, fetchWrite) })
				return err
			})
		}
	}
	err = cmp.Or(all.Wait(), collect(nil, 0), ctx.Err())
	return slices.Concat(byShard...), err
}

// fetchShard asks one peer after another for what is still wanted of one shard, and returns the rest.
func (s *server) fetchShard(ctx context.Context, wanted []*pb.Piece, keep func(*pb.Pieces) error) ([]*pb.Piece, error) {
	peers := s.peers(wanted[0].Shard)
	for i, peer := range peers {
		var lacked []*pb.Piece
		for len(wanted) > 0 {
			asked := wanted[:min(len(wanted), fetchPieces)]
			reply, err := callPeer(ctx, storeapi.Fetch, peer, i == len(peers)-1, &pb.Pieces{Pieces: asked})
			if err != nil {
				break
			} else if err := keep(reply); err != nil {
				return nil, err
			}
			var skipped []*pb.Piece
			skipped, wanted = settle(wanted, len(asked), reply.Pieces)
			lacked = append(lacked, skipped...)
		}
		wanted = append(lacked, wanted...)
	}
	return wanted, nil
}

// settle compares a reply with the first pieces of wanted, which were asked for. Replies keep the order
// and may stop early, so it returns the pieces that the peer lacks, and those still to ask it for.
func settle(wanted []*pb.Piece, asked int, got []*pb.Piece) (lacked, rest []*pb.Piece) {
	if len(got) == 0 {
		return wanted[:asked], wanted[asked:]
	}
	for i, piece := range wanted[:asked] {
		if next := got[0]; next.Serial != piece.Serial || next.Ordinal != piece.Ordinal || next.Number != piece.Number {
			lacked = append(lacked, piece)
		} else if got = got[1:]; len(got) == 0 {
			return lacked, wanted[i+1:]
		}
	}
	return lacked, wanted[asked:]
}
